package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// longestSplit returns a split, with as few pieces as can be, whose message is exactly at the limit.
func longestSplit(t *testing.T, version uint64) *quarryv1.ReportRequest {
	key := func(i int) string { return fmt.Sprintf("k%03d", i) + strings.Repeat("x", region.MaxKeyBytes-14) }
	split := report()
	for i := range 512 {
		split.Pieces = append(split.Pieces, piece(uint64(i+1), key(i), key(i+1), version))
	}
	request := &quarryv1.ReportRequest{Reports: []*quarryv1.Report{split}}
	last := split.GetPieces()[511].GetRegion().GetRange()
	for range 3 {
		last.End = []byte(key(512))[:len(last.GetEnd())+region.MaxMessageBytes-proto.Size(request)]
	}
	require.Equal(t, region.MaxMessageBytes, proto.Size(request))
	return request
}

func send(t *testing.T, service quarryv1.MapServiceClient, request *quarryv1.ReportRequest) []*quarryv1.ReportAnswer {
	stream, err := service.Report(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(request))
	response, err := stream.Recv()
	require.NoError(t, err)
	return response.GetAnswers()
}

func withStore(t *testing.T) (*client.Client, quarryv1.MapServiceClient) {
	cluster := replicatest.Start(t, 1)
	c := cluster.Client()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	return c, mapService(t, cluster.Endpoints[0])
}

func TestTheLongestMessageIsSavedBesideOtherWrites(t *testing.T) {
	c, service := withStore(t)
	done := make(chan struct{})
	var others errgroup.Group
	for range 4 {
		others.Go(func() error {
			request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "store:2", Labels: map[string]string{}}}
			for i := range 32 {
				request.Store.Labels[fmt.Sprint(i)] = strings.Repeat("v", 256)
			}
			for {
				select {
				case <-done:
					return nil
				default:
				}
				if _, err := service.RegisterStore(t.Context(), request); err != nil {
					return err
				}
			}
		})
	}
	for _, a := range send(t, service, longestSplit(t, 1)) {
		require.Equal(t, quarryv1.Verdict_VERDICT_SAVED, a.GetVerdict())
	}

	var pieces []region.Report
	for _, p := range longestSplit(t, 2).GetReports()[0].GetPieces() {
		pieces = append(pieces, region.Report{Region: wire.RegionFromProto(p.GetRegion())})
	}
	answers := make(chan []client.Answer, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) { answers <- slices.Clone(batch) }})
	require.NoError(t, reporter.Announce(pieces, 0))
	for _, a := range <-answers {
		require.NoError(t, a.Err)
	}
	close(done)
	require.NoError(t, others.Wait())

	extra := pieces[511]
	extra.ID, extra.Range = 513, region.Range{Start: extra.Range.End, End: bytes.Repeat([]byte("l"), region.MaxKeyBytes)}
	require.ErrorContains(t, reporter.Announce(append(pieces, extra), 0), "past the limit of 16 MiB")

	queries := make([]region.Query, 513)
	for i := range queries {
		queries[i] = region.Query{By: region.ByID, ID: uint64(i%512 + 1)}
	}
	_, err := c.Lookup(t.Context(), queries[:511])
	require.NoError(t, err)
	_, err = c.Lookup(t.Context(), queries)
	require.ErrorContains(t, err, "the answer is past the limit")
}

func TestAHugeInvalidReportLeavesTheRestOfItsMessageAlone(t *testing.T) {
	_, service := withStore(t)
	answers := send(t, service, &quarryv1.ReportRequest{Reports: []*quarryv1.Report{
		report(piece(1, "a", "b", 2)), report(piece(2, "b", strings.Repeat("c", region.MaxMessageBytes-200), 1)), report(piece(3, "a", "b", 1)),
	}})
	require.Equal(t, quarryv1.Verdict_VERDICT_SAVED, answers[0].GetVerdict())
	require.Contains(t, answers[1].GetCause(), "past the limit of 16384")
	require.EqualValues(t, 1, answers[2].GetHeld().GetRegion().GetId())
}

func TestSlipsInCallsAreRefused(t *testing.T) {
	c, service := withStore(t)
	ctx := t.Context()
	scan := func(filter region.Filter) error { return failure(c.ScanPage(ctx, region.Range{}, filter, 0)) }
	_, _, negativeCut := c.Cut(ctx, region.Range{}, -3)
	for _, slip := range []struct {
		cause string
		err   error
	}{
		{"query 0 names nothing", failure(service.Lookup(ctx, &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{}}}))},
		{"only if it is ByID", failure(c.Lookup(ctx, []region.Query{{ID: 7}}))},
		{"Unix milliseconds", scan(region.Filter{HeardBeforeMillis: time.Now().Unix()})},
		{"Unix milliseconds", scan(region.Filter{HeardBeforeMillis: time.Now().UnixNano()})},
		{"Unix milliseconds", scan(region.Filter{HeardBeforeMillis: -1})},
		{"no other condition", scan(region.Filter{Gaps: true, Store: 1})},
		{"not -3", negativeCut},
		{"longer than any valid one", c.RegisterStore(ctx, client.Store{ID: 2, Address: strings.Repeat("a", region.MaxMessageBytes-100) + ":1"})},
		{"past the limit", c.RegisterStore(ctx, client.Store{ID: 2, Address: strings.Repeat("a", region.MaxMessageBytes)})},
		{"names no host", c.RegisterFeedServer(ctx, "0.0.0.0:7500")},
		{"needs a port", failure(client.New(client.Config{Endpoints: []string{"127.0.0.1:0"}}))},
		{"Timeout of 10ns", failure(client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}, Timeout: 10}))},
		{"Timeout of -1s", failure(client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}, Timeout: -time.Second}))},
		{"capacity is negative", failure(c.NewRouteCache(ctx, -1).Locate(ctx, nil))},
		{"needs a port", c.RegisterStore(ctx, client.Store{ID: 2, Address: "store:0"})},
		{"names no host", c.RegisterStore(ctx, client.Store{ID: 2, Address: ":7600"})},
	} {
		require.ErrorContains(t, slip.err, slip.cause)
		require.ErrorIs(t, refusal.From(slip.err), refusal.Invalid)
	}
}

func failure[T any](_ T, err error) error { return err }
