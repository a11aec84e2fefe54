package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestEveryReplicaAnswersWithWhatWasAcknowledged(t *testing.T) {
	s := newStore(t, 3)
	readers := []*client.Client{s.cluster.Client(0), s.cluster.Client(1), s.cluster.Client(2)}
	for version := uint64(1); version <= 50; version++ {
		answer := s.announce(piece(1, "", "", version, version))[0]
		for _, reader := range readers {
			span, err := reader.Locate(t.Context(), []byte("k"))
			require.NoError(t, err)
			require.Equal(t, version, span.Epoch.Version)
			size, err := reader.Size(t.Context(), region.Range{})
			require.NoError(t, err)
			require.Equal(t, version, size.Bytes)
			require.GreaterOrEqual(t, size.Position, answer.Position)
		}
	}
}

func TestLookupsByKeyPredecessorAndID(t *testing.T) {
	s := newStore(t, 1)
	long := "c" + strings.Repeat("x", 8<<10)
	s.save(piece(1, "", "c", 1, 0), piece(2, "c", long, 1, 0))

	span, err := s.Locate(t.Context(), []byte(long[:len(long)-1]))
	require.NoError(t, err)
	require.Equal(t, keys("c", long), span.Range)
	span, err = s.Locate(t.Context(), []byte(long))
	require.NoError(t, err)
	require.True(t, span.IsGap())
	span, err = s.Previous(t.Context(), []byte("c"))
	require.NoError(t, err)
	require.EqualValues(t, 1, span.ID)
	span, err = s.RegionByID(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2}, span.Peers)

	_, err = s.Previous(t.Context(), []byte("a"))
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = s.RegionByID(t.Context(), 3)
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = s.RegionByID(t.Context(), 0)
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = s.Lookup(t.Context(), make([]region.Query, region.MaxBatch+1))
	require.ErrorContains(t, err, "past the limit of 16384")
	_, err = s.Size(t.Context(), keys("b", "a"))
	require.ErrorContains(t, err, "reversed")
}

func TestHeartbeatFallsBackToFullAndKeepsAnUnmeasuredSize(t *testing.T) {
	s := newStore(t, 1)
	report := piece(1, "a", "b", 1, 96<<20)
	require.Equal(t, region.Saved, s.heartbeat(report).Verdict)
	report.Counter, report.Bytes, report.Unmeasured = 1, 0, true
	require.Equal(t, region.Saved, s.heartbeat(report).Verdict)
	size, err := s.Size(t.Context(), region.Range{})
	require.NoError(t, err)
	require.EqualValues(t, 96<<20, size.Bytes)
	require.True(t, size.HasGaps)

	report.Peers, report.Epoch.ConfVer = []uint64{1, 9}, 1
	require.ErrorContains(t, s.heartbeat(report).Err, "store 9 is not registered")
	require.ErrorIs(t, s.reporter.Heartbeat(new(piece(1, "b", "a", 1, 0)), 0), client.ErrInvalid)
}

func TestMergedRegionStaysOutOfAGapAfterARestart(t *testing.T) {
	s := newStore(t, 3)
	s.save(piece(1, "a", "m", 5, 1), piece(2, "m", "z", 5, 1))
	s.save(piece(2, "a", "z", 7, 2))
	s.save(piece(2, "m", "z", 8, 1))
	for i := range 3 {
		s.cluster.Stop(i)
	}
	for i := range 3 {
		s.cluster.Restart(i)
	}
	answer := s.announce(piece(1, "a", "m", 5, 1))[0]
	require.ErrorIs(t, answer.Err, client.ErrOutdated)
	require.EqualValues(t, 7, answer.Held.Epoch.Version)
	require.Equal(t, []string{"0[a,m)7", "2[m,z)8"}, describe(t, s.Client, keys("a", "z"), region.Filter{}))
}

func TestScanPagesFiltersAndCuts(t *testing.T) {
	s := newStore(t, 1)
	pieces := tiles(10_000)
	pieces[9000].Peers = []uint64{1, 3}
	s.save(pieces...)
	require.Len(t, describe(t, s.Client, region.Range{}, region.Filter{}), 10_000)
	require.Len(t, describe(t, s.Client, keys(key(1), key(129)), region.Filter{}), 128)
	require.Equal(t, []string{"9001[k009000,k009001)1"}, describe(t, s.Client, region.Range{}, region.Filter{Store: 3}))
	page, err := s.ScanPage(t.Context(), keys(key(5)+"x", ""), region.Filter{}, 2)
	require.NoError(t, err)
	require.Len(t, page.Spans, 2)
	require.Equal(t, key(7), string(page.Next))

	parts, _, err := s.Cut(t.Context(), region.Range{}, 4)
	require.NoError(t, err)
	require.Len(t, parts, 4)
	require.Equal(t, region.Part{Range: keys(key(2500), key(5000)), Bytes: 25_000, Regions: 2500}, parts[1])
	totals, _, err := s.StoreTotals(t.Context())
	require.NoError(t, err)
	require.Equal(t, region.StoreTotal{Store: 3, PeerBytes: 10, PeerRegions: 1}, totals[2])
}

func TestIDsAndTimestampsNeverRepeatAcrossFailover(t *testing.T) {
	s := newStore(t, 3)
	var mu sync.Mutex
	ids, timestamps := map[uint64]bool{}, map[region.Timestamp]bool{}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			var last region.Timestamp
			for range 100 {
				id, idErr := s.AllocateIDs(t.Context(), 2)
				ts, tsErr := s.Timestamp(t.Context())
				if err := errors.Join(idErr, tsErr); err != nil || ts <= last {
					t.Errorf("timestamp %d after %d: %v", ts, last, err)
				}
				mu.Lock()
				last, ids[id], ids[id+1], timestamps[ts] = ts, true, true, true
				mu.Unlock()
			}
		})
	}
	s.cluster.Stop(s.cluster.Leader())
	callers.Wait()
	require.Len(t, ids, 1600)
	require.Len(t, timestamps, 800)
}

func TestReporterKeepsTheNewestReportThroughAnOutage(t *testing.T) {
	s := newStore(t, 1)
	report := piece(1, "", "", 1, 0)
	s.save(report)
	s.cluster.Stop(0)
	short, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	for counter := uint64(1); counter <= 1000; counter++ {
		report.Counter, report.Bytes = counter, counter
		require.NoError(t, s.reporter.Heartbeat(&report, counter))
	}
	s.reporter.Flush()
	_, err := s.Locate(short, nil)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	s.cluster.Restart(0)
	verdicts := map[uint64]region.Verdict{}
	for range 1000 {
		answer := <-s.answers
		verdicts[answer.Tag] = answer.Verdict
	}
	require.Len(t, verdicts, 1000)
	require.Equal(t, region.Superseded, verdicts[999])
	require.Equal(t, region.Saved, verdicts[1000])
	span, err := s.Locate(t.Context(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 1000, span.Bytes)
}

func TestACallThatEndsBetweenRetriesSaysWhy(t *testing.T) {
	s := newStore(t, 1)
	s.cluster.Stop(0)
	late, stop := context.WithTimeout(t.Context(), 0)
	defer stop()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ctx := range []context.Context{late, canceled} {
		failure := make(chan error, 1)
		s.LookupFunc(ctx, []region.Query{{By: region.ByKey}}, func(_ []region.Span, err error) { failure <- err })
		require.ErrorIs(t, <-failure, ctx.Err())
	}
}

func TestClientOfAnotherClusterIsRefused(t *testing.T) {
	s := newStore(t, 1)
	other := replicatest.Start(t, 1)
	other.Leader()
	stranger, err := client.New(client.Config{Endpoints: other.Endpoints, ClusterID: s.ClusterID()})
	require.NoError(t, err)
	defer stranger.Close()
	_, err = stranger.Locate(t.Context(), nil)
	require.ErrorIs(t, err, client.ErrWrongCluster)
	_, err = stranger.Status(t.Context(), other.Endpoints[0])
	require.ErrorIs(t, err, client.ErrWrongCluster)
}

func TestWatchRebuildsTheMapAcrossReplicas(t *testing.T) {
	s := newStore(t, 3)
	s.save(tiles(3000)...)
	versions, addresses := map[uint64]uint64{}, map[uint64]string{}
	var last uint64
	finished := errors.New("finished")
	err := s.WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
		if update.Clear {
			clear(versions)
		}
		for _, id := range update.Removed {
			delete(versions, id)
		}
		for _, r := range update.Regions {
			versions[r.ID] = r.Epoch.Version
		}
		for _, store := range update.Stores {
			addresses[store.ID] = store.Address
		}
		if last == 0 && update.Position > 0 {
			require.Len(t, versions, 3000)
			for i := range 3 {
				s.cluster.Stop(i)
				s.cluster.Restart(i)
			}
			require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: 2, Address: "moved:1"}))
			last = s.announce(piece(1, "", key(2998), 2, 0))[0].Position
		}
		if last > 0 && update.Position >= last {
			return finished
		}
		return nil
	})
	require.ErrorIs(t, err, finished)
	require.Equal(t, map[uint64]uint64{1: 2, 2999: 1, 3000: 1}, versions)
	require.Equal(t, map[uint64]string{1: "store1:1", 2: "moved:1", 3: "store3:1"}, addresses)
}

func TestRouteCacheFollowsSplitsAndAnswersFromMemory(t *testing.T) {
	s := newStore(t, 1)
	s.save(piece(1, "", "", 1, 0))
	cache := s.NewRouteCache(t.Context(), 100)
	locate := func() *region.Region {
		r, err := cache.Locate(t.Context(), []byte("x"))
		require.NoError(t, err)
		return r
	}
	// Until the watch has started, nothing stays cached.
	cached := func(id uint64) func() bool {
		return func() bool { r := locate(); return r.ID == id && locate() == r }
	}
	require.Eventually(t, cached(1), time.Minute, time.Millisecond)
	s.save(piece(1, "", "m", 2, 0), piece(2, "m", "", 2, 0))
	require.Eventually(t, cached(2), time.Minute, time.Millisecond)
	address, err := cache.Address(t.Context(), locate().Leader)
	require.NoError(t, err)
	require.Equal(t, "store1:1", address)
}

func TestSubscriptionsAreListedInOrderAcrossPages(t *testing.T) {
	s := newStore(t, 1)
	var want []string
	for _, count := range []int{256, 257, 512} {
		for len(want) < count {
			want = append(want, key(1000-len(want)))
			_, err := s.SaveSubscription(t.Context(), client.NamedSubscription{Name: want[len(want)-1]})
			require.NoError(t, err)
		}
		listed, err := s.Subscriptions(t.Context())
		require.NoError(t, err)
		require.Len(t, listed, count)
		for i, named := range listed {
			require.Equal(t, want[count-1-i], named.Name)
		}
	}
}
