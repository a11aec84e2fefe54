package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// defaultClient has gRPC's default limits.
func defaultClient(t *testing.T, address string, options ...grpc.DialOption) quarryv1.MapServiceClient {
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return quarryv1.NewMapServiceClient(conn)
}

// longRegions is how many regions longestSplit makes, with 16 MiB of keys.
const longRegions = 512

func withLongKeys(t *testing.T) *replicatest.Cluster {
	cluster := replicatest.Start(t, 1)
	require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	send(t, mapService(t, cluster.Endpoints[0]), longestSplit(t, 1))
	return cluster
}

func byIDs(count int) (queries []*quarryv1.Query) {
	for id := range uint64(count) {
		queries = append(queries, &quarryv1.Query{By: &quarryv1.Query_Id{Id: id + 1}})
	}
	return queries
}

func TestADefaultClientReadsEverythingInPages(t *testing.T) {
	const stores = 300
	cluster := withLongKeys(t)
	ctx, service := t.Context(), defaultClient(t, cluster.Endpoints[0])
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprintf("%256d", i)] = strings.Repeat("v", 256)
	}
	var registering errgroup.Group
	// The first has been registered with the regions.
	for id := range uint64(stores - 1) {
		registering.Go(func() error {
			return failure(service.RegisterStore(ctx, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 2, Address: "store:1", Labels: labels}}))
		})
	}
	require.NoError(t, registering.Wait())

	listed := 0
	for more := true; more; {
		page, err := service.ListStores(ctx, &quarryv1.ListStoresRequest{After: uint64(listed)})
		require.NoError(t, err)
		listed, more = listed+len(page.GetStores()), page.GetMore()
	}
	require.Equal(t, stores, listed)

	var spans []*quarryv1.Span
	for from := []byte{}; from != nil; {
		page, err := service.Scan(ctx, &quarryv1.ScanRequest{Range: &quarryv1.KeyRange{Start: from}, Limit: region.MaxBatch})
		require.NoError(t, err)
		spans, from = append(spans, page.GetSpans()...), page.GetNext()
	}
	require.Len(t, spans, longRegions+2)

	for queries := byIDs(longRegions); len(queries) > 0; {
		page, err := service.Lookup(ctx, &quarryv1.LookupRequest{Queries: queries, Paged: true})
		require.NoError(t, err)
		for _, span := range page.GetSpans() {
			require.Equal(t, queries[0].GetId(), span.GetRegion().GetId())
			queries = queries[1:]
		}
	}

	whole, _, err := cluster.Client().Cut(ctx, region.Range{}, 400)
	require.NoError(t, err)
	require.Len(t, whole, 400)
	for from := []byte{}; from != nil; {
		page, err := service.Cut(ctx, &quarryv1.CutRequest{Range: &quarryv1.KeyRange{Start: from}, Parts: uint32(len(whole)), Paged: true})
		require.NoError(t, err)
		for _, part := range page.GetParts() {
			require.True(t, slices.Equal(whole[0].Range.End, part.GetRange().GetEnd()))
			whole = whole[1:]
		}
		from = page.GetNext()
	}
	require.Empty(t, whole)
	require.Error(t, failure(service.Cut(ctx, &quarryv1.CutRequest{Parts: 400})), "a client that did not ask for pages must not get one")

	watch, err := service.Watch(ctx, &quarryv1.WatchRequest{})
	require.NoError(t, err)
	regions, watched := 0, 0
	for position := uint64(0); position == 0; {
		response, err := watch.Recv()
		require.NoError(t, err)
		regions, watched, position = regions+len(response.GetRegions()), watched+len(response.GetStores()), response.GetPosition()
	}
	require.Equal(t, []int{longRegions, stores}, []int{regions, watched})
}

func TestStreamsThatAreNeverReadHoldBoundedMemory(t *testing.T) {
	cluster := withLongKeys(t)
	ctx, budget := t.Context(), cluster.Servers[0].Budget()
	// By default the client itself would take in up to 16 MiB on each stream.
	deaf := defaultClient(t, cluster.Endpoints[0], grpc.WithStaticStreamWindowSize(64<<10))
	const streams = 500
	for range streams {
		stream, err := deaf.LookupStream(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&quarryv1.LookupRequest{Queries: byIDs(30)}))
	}
	require.Eventually(t, func() bool { return budget.Stats().Waiting > streams-40 }, 20*time.Second, time.Millisecond)

	found, err := defaultClient(t, cluster.Endpoints[0]).Lookup(ctx, &quarryv1.LookupRequest{Queries: byIDs(30)})
	require.NoError(t, err)
	require.Len(t, found.GetSpans(), 30)
	require.Less(t, budget.Stats().AnswerBytes, 48<<20)
	err = failure(deaf.Size(ctx, &quarryv1.SizeRequest{}))
	require.ErrorIs(t, refusal.From(err), refusal.Overloaded)
}

func TestRequestsPastTheirLimitAreRefused(t *testing.T) {
	c, service := withStore(t)
	ctx, long := t.Context(), make([]byte, 1<<20)
	for _, err := range []error{
		failure(service.Lookup(ctx, &quarryv1.LookupRequest{Queries: byIDs(region.MaxBatch + 1)})),
		failure(service.Lookup(ctx, &quarryv1.LookupRequest{Queries: slices.Repeat([]*quarryv1.Query{{By: &quarryv1.Query_Key{Key: long}}}, 17)})),
		failure(service.Size(ctx, &quarryv1.SizeRequest{Range: &quarryv1.KeyRange{Start: long}})),
		failure(c.Size(ctx, region.Range{Start: long})),
		failure(c.ScanPage(ctx, region.Range{Start: long}, region.Filter{}, 0)),
	} {
		require.ErrorContains(t, err, "past the limit")
		require.ErrorIs(t, refusal.From(err), refusal.Invalid)
	}
}
