package independent

import (
	"bytes"
	"context"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "quarry.example/quarry/api/quarryv1"
)

func errorOf[T any](_ T, err error) error { return err }

func assertRefused(t *testing.T, err error, code codes.Code, reason pb.Refusal_Reason, what string) {
	t.Helper()
	assert.Equal(t, code, status.Code(err), "%s: %v", what, err)
	assert.True(t, slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		refusal, _ := detail.(*pb.Refusal)
		return refusal.GetReason() == reason
	}), "%s: no Refusal with %v in %v", what, reason, err)
}

// TestDocumentedLimits takes its numbers from docs/limits.md and proto/, not from the code's constants.
func TestDocumentedLimits(t *testing.T) {
	c := startCluster(t, 3, 0)
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	members := c.settle()
	leader, follower := members[0], members[1]
	key := func(n int) []byte { return bytes.Repeat([]byte{'k'}, n) }
	register := func(store *pb.Store) error {
		return errorOf(leader.RegisterStore(ctx, &pb.RegisterStoreRequest{Store: store}))
	}
	for _, limit := range []struct {
		what string
		most int
		try  func(n int) error
	}{
		{"a key", 16 << 10, func(n int) error {
			return errorOf(follower.Lookup(ctx, &pb.LookupRequest{Queries: []*pb.Query{{By: &pb.Query_Key{Key: key(n)}}}}))
		}},
		{"a range's end", 16 << 10, func(n int) error {
			return errorOf(follower.Size(ctx, &pb.SizeRequest{Range: &pb.KeyRange{End: key(n)}}))
		}},
		{"queries", 16384, func(n int) error {
			return errorOf(follower.Lookup(ctx, &pb.LookupRequest{Queries: slices.Repeat([]*pb.Query{{By: &pb.Query_Id{Id: 1}}}, n)}))
		}},
		{"parts", 4096, func(n int) error { return errorOf(follower.Cut(ctx, &pb.CutRequest{Parts: uint32(n)})) }},
		{"IDs", 1 << 32, func(n int) error { return errorOf(leader.AllocateIds(ctx, &pb.AllocateIdsRequest{Count: uint64(n)})) }},
		{"timestamps", 1 << 18, func(n int) error {
			return errorOf(leader.AllocateTimestamps(ctx, &pb.AllocateTimestampsRequest{Count: uint64(n)}))
		}},
		{"half of a label", 256, func(n int) error {
			return register(&pb.Store{Id: 1, Address: "127.0.0.1:1", Labels: map[string]string{"rack": string(key(n))}})
		}},
		{"labels", 32, func(n int) error {
			labels := map[string]string{}
			for i := range n {
				labels[string(key(i+1))] = "x"
			}
			return register(&pb.Store{Id: 1, Address: "127.0.0.1:1", Labels: labels})
		}},
	} {
		assert.NoError(t, limit.try(limit.most), limit.what)
		assertRefused(t, limit.try(limit.most+1), codes.InvalidArgument, pb.Refusal_REASON_INVALID, limit.what)
	}
	assertRefused(t, errorOf(follower.AllocateIds(ctx, &pb.AllocateIdsRequest{Count: 1})), codes.Unavailable, pb.Refusal_REASON_UNAVAILABLE, "a write to a follower")
	stranger := metadata.AppendToOutgoingContext(ctx, "quarry-cluster-id", "1")
	assertRefused(t, errorOf(follower.Size(stranger, &pb.SizeRequest{})), codes.FailedPrecondition, pb.Refusal_REASON_WRONG_CLUSTER, "another cluster")
	checkBadReports(ctx, t, leader)
}

// checkBadReports sends bad reports among good ones, which must be unaffected.
func checkBadReports(ctx context.Context, t *testing.T, leader *replica) {
	const saved, invalid = pb.Verdict_VERDICT_SAVED, pb.Verdict_VERDICT_INVALID
	tests := []struct {
		what   string
		want   pb.Verdict
		change func(*pb.RegionReport)
	}{
		{"the largest size", saved, func(r *pb.RegionReport) { r.Region.Bytes = 1 << 50 }},
		{"a byte more", invalid, func(r *pb.RegionReport) { r.Region.Bytes = 1<<50 + 1 }},
		{"a size that would wrap the total", invalid, func(r *pb.RegionReport) { r.Region.Bytes = math.MaxUint64 }},
		{"ID 0", invalid, func(r *pb.RegionReport) { r.Region.Id = 0 }},
		{"version 0", invalid, func(r *pb.RegionReport) { r.Region.Epoch = nil }},
		{"no region", invalid, func(r *pb.RegionReport) { r.Region = nil }},
		{"a range that runs backwards", invalid, func(r *pb.RegionReport) { r.Region.Range.End = []byte("a") }},
		{"too long a key", invalid, func(r *pb.RegionReport) { r.Region.Range.End = bytes.Repeat([]byte{'z'}, 16<<10+1) }},
		{"a leader that is no peer", invalid, func(r *pb.RegionReport) { r.Region.Leader = 2 }},
		{"a store that never registered", invalid, func(r *pb.RegionReport) { r.Region.Peers = []uint64{1, 99} }},
		{"one version with two ranges", invalid, func(r *pb.RegionReport) { r.Region.Id = 1 }},
		{"a short report of a new ID", pb.Verdict_VERDICT_SEND_IN_FULL, func(r *pb.RegionReport) { r.Short, r.Region.Range, r.Region.Peers = true, nil, nil }},
		{"a size of zero", saved, func(*pb.RegionReport) {}},
	}
	request := &pb.ReportRequest{}
	for i, test := range tests {
		report := &pb.RegionReport{Seen: 1, Region: &pb.Region{
			Id: uint64(i + 1), Range: cellRange(0, i, i+1), Epoch: &pb.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1},
		}}
		test.change(report)
		request.Reports = append(request.Reports, &pb.Report{Pieces: []*pb.RegionReport{report}})
	}
	stream, err := leader.Report(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(request))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Len(t, response.GetAnswers(), len(tests))
	for i, answer := range response.GetAnswers() {
		assert.Equal(t, tests[i].want, answer.GetVerdict(), tests[i].what)
		assert.Equal(t, tests[i].want == invalid, answer.GetCause() != "", "%s: %v", tests[i].what, answer)
	}
}
