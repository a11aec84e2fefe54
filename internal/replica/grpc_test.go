package replica_test

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func mapService(t *testing.T, address string) quarryv1.MapServiceClient {
	conn, err := dial.GRPC(address, nil, security.Replica)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return quarryv1.NewMapServiceClient(conn)
}

func piece(id uint64, start, end string, version uint64) *quarryv1.RegionReport {
	return &quarryv1.RegionReport{Seen: 1, Region: &quarryv1.Region{
		Id: id, Range: &quarryv1.KeyRange{Start: []byte(start), End: []byte(end)}, Epoch: &quarryv1.Epoch{Version: version},
		Leader: 1, Peers: []uint64{1}, Bytes: 5,
	}}
}

func report(pieces ...*quarryv1.RegionReport) *quarryv1.Report {
	return &quarryv1.Report{Pieces: pieces}
}

func TestPlainGRPCReportsAndReads(t *testing.T) {
	cluster := replicatest.Start(t, 3)
	require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	at := cluster.Leader()
	leader, follower := mapService(t, cluster.Endpoints[at]), mapService(t, cluster.Endpoints[(at+1)%3])

	reports, err := leader.Report(t.Context())
	require.NoError(t, err)
	short := piece(8, "", "", 9)
	short.Short = true
	require.NoError(t, reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{report(piece(1, "a", "m", 2), piece(2, "m", "z", 2))}}))
	require.NoError(t, reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{
		report(piece(3, "b", "c", 1)), report(short), report(piece(4, "z", "y", 1)), report(piece(5, "z", "", 1)),
	}}))
	var answers []*quarryv1.ReportAnswer
	for range 2 {
		response, err := reports.Recv()
		require.NoError(t, err)
		answers = append(answers, response.GetAnswers()...)
	}
	var verdicts []string
	for _, a := range answers {
		verdicts = append(verdicts, a.GetVerdict().String()[len("VERDICT_"):])
	}
	require.Equal(t, []string{"SAVED", "SAVED", "OUTDATED", "SEND_IN_FULL", "INVALID", "SAVED"}, verdicts)
	require.EqualValues(t, 1, answers[2].GetHeld().GetRegion().GetId())
	require.Contains(t, answers[4].GetCause(), "reversed")

	_, err = cluster.Client((at+1)%3).Locate(t.Context(), nil)
	require.NoError(t, err)
	lookups, err := follower.LookupStream(t.Context())
	require.NoError(t, err)
	require.NoError(t, lookups.Send(&quarryv1.LookupRequest{Queries: []*quarryv1.Query{
		{By: &quarryv1.Query_Key{Key: []byte("n")}}, {By: &quarryv1.Query_BeforeKey{BeforeKey: []byte("a")}}, {By: &quarryv1.Query_Id{Id: 3}},
	}}))
	found, err := lookups.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 2, found.GetSpans()[0].GetRegion().GetId())
	require.Equal(t, "a", string(found.GetSpans()[1].GetGap().GetRange().GetEnd()))
	require.Nil(t, found.GetSpans()[2].GetKind())

	page, err := follower.Scan(t.Context(), &quarryv1.ScanRequest{Limit: 3})
	require.NoError(t, err)
	require.Len(t, page.GetSpans(), 3)
	require.Equal(t, "z", string(page.GetNext()))

	_, err = follower.AllocateIds(t.Context(), &quarryv1.AllocateIdsRequest{Count: 1})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, cluster.Endpoints[at])
	_, err = leader.AllocateTimestamps(t.Context(), &quarryv1.AllocateTimestampsRequest{})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestALookupStreamAnswersInOrderAndAfresh(t *testing.T) {
	cluster := replicatest.Start(t, 3)
	require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	at := cluster.Leader()
	reports, err := mapService(t, cluster.Endpoints[at]).Report(t.Context())
	require.NoError(t, err)
	_, err = cluster.Client((at+1)%3).Locate(t.Context(), nil)
	require.NoError(t, err)
	lookups, err := mapService(t, cluster.Endpoints[(at+1)%3]).LookupStream(t.Context())
	require.NoError(t, err)

	// Each version is acknowledged and then asked for, more often than the server reads ahead. A
	// request's number of queries says which it is, and one is larger than all that is read ahead.
	const versions, requests = 3, 400
	var sending errgroup.Group
	sending.Go(func() error {
		for i := range versions * requests {
			if i%requests == 0 {
				sendErr := reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{report(piece(1, "", "", uint64(1+i/requests)))}})
				if _, err := reports.Recv(); sendErr != nil || err != nil {
					return errors.Join(sendErr, err)
				}
			}
			query := &quarryv1.Query{By: &quarryv1.Query_Key{Key: []byte("k")}}
			if i == 36 {
				query.By = &quarryv1.Query_Key{Key: make([]byte, region.MaxKeyBytes)}
			}
			if err := lookups.Send(&quarryv1.LookupRequest{Queries: slices.Repeat([]*quarryv1.Query{query}, 1+i%37)}); err != nil {
				return err
			}
		}
		return lookups.CloseSend()
	})
	for i := range versions * requests {
		found, err := lookups.Recv()
		require.NoError(t, err)
		require.Len(t, found.GetSpans(), 1+i%37)
		require.Greater(t, found.GetSpans()[0].GetRegion().GetEpoch().GetVersion(), uint64(i/requests))
	}
	_, err = lookups.Recv()
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, sending.Wait())
}

// The Go client of v0.4.0 would take the mark for part of a time.
func TestAScanMarksUnmeasuredSizesOnlyIfAsked(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	service, whole := mapService(t, cluster.Endpoints[0]), piece(1, "", "", 1)
	whole.Unmeasured = true
	reports, err := service.Report(t.Context())
	require.NoError(t, err)
	require.NoError(t, reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{report(whole)}}))
	_, err = reports.Recv()
	require.NoError(t, err)
	for _, asked := range []bool{false, true} {
		page, err := service.Scan(t.Context(), &quarryv1.ScanRequest{MarkUnmeasured: asked})
		require.NoError(t, err)
		require.Equal(t, asked, page.GetSpans()[0].GetRegion().GetMarkedUnmeasured())
	}
}
