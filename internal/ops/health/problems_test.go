package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/probe"
)

func leading(id uint64, silence time.Duration) Store {
	return Store{Store: client.Store{ID: id}, Silence: silence, Leads: true}
}

// healthyCluster was observed a minute ago, as if another server had held up the survey.
func healthyCluster() Observation {
	at := time.Now().Add(-time.Minute).Truncate(time.Millisecond)
	seen := Observation{Stores: []Store{leading(7, 0), leading(8, 10*time.Second), {Silence: time.Hour}}}
	for id := uint64(1); id <= 3; id++ {
		status := &quarryv1.StatusResponse{Id: id, Leader: 1, Term: 5, Serving: true, IndexReady: true, Regions: 1000}
		seen.Replicas = append(seen.Replicas, probe.Replica{ID: id, Status: status, AnsweredAt: at})
	}
	status := &quarryv1.FeedStatusResponse{Resolved: uint64(region.TimestampAt(at.Add(-200 * time.Millisecond)))}
	seen.Feeds = []probe.Feed{{Lag: &quarryv1.LagResponse{Status: status}, AnsweredAt: at}}
	return seen
}

func heldBy(store uint64) func(*Observation) {
	return func(o *Observation) {
		o.Feeds[0].AnsweredAt = o.Feeds[0].AnsweredAt.Add(5 * time.Second)
		o.Feeds[0].Lag.Holders = []*quarryv1.Holder{{Store: store}}

	}
}

func TestEachFailureIsNamedOnceAndBlamedOnItsCause(t *testing.T) {
	require.Empty(t, healthyCluster().Problems())
	for part, failures := range map[Part]map[string]func(*Observation){
		Replicas: {
			"No replica leads":        func(o *Observation) { o.Replicas[0].Status.Leader = 0 },
			"is unreachable":          func(o *Observation) { o.Replicas[1].Status, o.Replicas[0].Status.Unreachable = nil, []uint64{2} },
			"building its size index": func(o *Observation) { o.Replicas[1].Status.IndexReady = false },
			"slow to answer":          func(o *Observation) { o.Replicas[1].Status.Stuck = true },
			"`quarry member move 2 new:1`": func(o *Observation) {
				o.Replicas[1].FoundAt, o.Replicas[1].Status.Serving, o.Replicas[0].Status.Unreachable = "new:1", false, []uint64{2}
			},
			"is slow: it takes 12.0 ms": func(o *Observation) { o.Replicas[1].Status.Slowness = &quarryv1.Slowness{WaitMicros: 12_000} },
			"serves, but":               func(o *Observation) { o.Replicas[1].Status.Unreachable = []uint64{3} },
		},
		Map: {
			"has a gap":               func(o *Observation) { o.Replicas[0].Status.Gaps = 1 },
			"only upgrade that store": func(o *Observation) { o.Survey.Refused = []uint64{7} },
		},
		Stores: {
			"No store has reported for 4s":                          func(o *Observation) { o.Stores[0].Silence = 4 * time.Second },
			"1 of 3 stores, starting with store 8":                  func(o *Observation) { o.Stores[1].Silence = time.Minute },
			"stores' state is unknown":                              func(o *Observation) { o.StoresErr = client.ErrUnavailable },
			"Store 8 is silent, so feeds on its keys are 5s behind": heldBy(8),
		},
		Regions: {
			"at risk is unknown":  func(o *Observation) { o.PlacementErr = client.ErrUnavailable },
			"still being counted": func(o *Observation) { o.Placement = &Placement{Risk: &quarryv1.GetRiskResponse{Counting: true}} },
		},
		FeedServers: {
			"servers' state is unknown":    func(o *Observation) { o.Feeds, o.FeedsErr = nil, client.ErrUnavailable },
			"Feed server f is unreachable": func(o *Observation) { o.Feeds[0] = probe.Feed{Address: "f", Err: client.ErrUnavailable} },
			"no memory for its regions": func(o *Observation) {
				o.Feeds[0].Lag = &quarryv1.LagResponse{Status: &quarryv1.FeedStatusResponse{CapturedRanges: 1}, Holders: []*quarryv1.Holder{{Cause: feedwire.CauseNoMemory}}}
			},
			"is behind the map":    func(o *Observation) { o.Feeds[0].Lag.Holders = []*quarryv1.Holder{{Cause: feedwire.CauseNoMap}} },
			"not yet heard":        func(o *Observation) { o.Feeds[0].Lag.Status = &quarryv1.FeedStatusResponse{CapturedRanges: 1} },
			"5s behind":            heldBy(7),
			"`quarry dismiss f:1`": func(o *Observation) { o.Missing = []*quarryv1.FeedServer{{Address: "f:1"}} },
		},
	} {
		for want, fail := range failures {
			seen := healthyCluster()
			fail(&seen)
			problems := seen.Problems()
			require.Len(t, problems, 1, want)
			require.Contains(t, problems[0].Text, want)
			require.Equal(t, part, problems[0].Part, want)
		}
	}
}

func TestAFeedServerIsHealthyBeforeTheFirstStore(t *testing.T) {
	seen := healthyCluster()
	seen.Stores = nil
	seen.Feeds[0].Lag.Status = &quarryv1.FeedStatusResponse{CapturedRanges: 1}
	require.Empty(t, seen.Problems())
}

func TestASmallMapMayPauseBetweenHeartbeats(t *testing.T) {
	require.Empty(t, storeProblems([]Store{leading(7, 10*time.Second)}, 1))
	require.NotEmpty(t, storeProblems([]Store{leading(7, time.Minute)}, 1))
}

func TestAZoneIsMissedOnceItsStoresHaveMissedAReport(t *testing.T) {
	now := time.Now()
	for count, allowed := range map[int]time.Duration{9: 2 * time.Second, 600: 14 * time.Second, 6000: 22 * time.Second} {
		after := func(silence, outage time.Duration) []Problem {
			stores := make([]Store, count)
			for i := range stores {
				s := client.Store{ID: uint64(i + 1), TakesOrders: true, Heard: now}
				if i%3 == 1 {
					s.Silent, s.Heard = silence, now.Add(-silence-outage)
				}
				stores[i] = observeStore(s, now, true)
			}
			return storeProblems(stores, 1000)
		}
		require.Empty(t, after(allowed, 0))
		require.Empty(t, after(allowed, 5*time.Second), "no store could report while no replica led")
		require.Contains(t, fmt.Sprint(after(allowed+time.Second, 0)), fmt.Sprintf("%d of %d stores, starting with store 2.", count/3, count))
	}
}

func TestKeysThatNoStoreServesAreAProblem(t *testing.T) {
	seen := healthyCluster()
	seen.RemovedLeaders = []uint64{9}
	require.Contains(t, seen.Problems()[0].Text, "Store 9 has been removed")

	seen = healthyCluster()
	leader := seen.Replicas[0].Status
	leader.Regions, leader.Gaps = 0, 1
	require.Empty(t, seen.Problems(), "a new cluster has nobody to serve its keys")
	leader.Stores = 1
	require.Len(t, seen.Problems(), 1)
}

func TestWaitingForReplicasAgreesWithTheVerdictOnThem(t *testing.T) {
	seen := healthyCluster()
	require.True(t, seen.Replicas.Healthy())
	seen.Replicas[1].Status.Stuck = true
	require.NotEmpty(t, seen.Problems())
	require.False(t, seen.Replicas.Healthy())
}
