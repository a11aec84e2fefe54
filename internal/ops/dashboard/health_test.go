package dashboard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/survey"
)

// healthyCluster was observed a minute ago, as if another server had held up the survey.
func healthyCluster() observation {
	at := time.Now().Add(-time.Minute).Truncate(time.Millisecond)
	seen := observation{storeSilences: map[uint64]time.Duration{7: 0, 8: 10 * time.Second}}
	for id := uint64(1); id <= 3; id++ {
		status := &quarryv1.StatusResponse{Id: id, Leader: 1, Term: 5, Serving: true, IndexReady: true, Regions: 1000}
		seen.replicas = append(seen.replicas, survey.Replica{ID: id, Status: status, AnsweredAt: at})
	}
	status := &quarryv1.FeedStatusResponse{Resolved: uint64(region.TimestampAt(at.Add(-200 * time.Millisecond)))}
	seen.feeds = []survey.Feed{{Lag: &quarryv1.LagResponse{Status: status}, AnsweredAt: at}}
	return seen
}

func TestFiguresAreAsOfEachServersAnswer(t *testing.T) {
	result := newOverview(healthyCluster())
	require.True(t, result.Healthy, result.Problems)
	require.EqualValues(t, 200, *result.Feeds[0].LagMillis)
	require.GreaterOrEqual(t, result.Leader.AgeMillis, time.Minute.Milliseconds())
}

func TestEachFailureIsNamed(t *testing.T) {
	for want, fail := range map[string]func(*observation){
		"No replica leads":                     func(o *observation) { o.replicas[0].Status.Leader = 0 },
		"is unreachable":                       func(o *observation) { o.replicas[1].Status = nil },
		"building its size index":              func(o *observation) { o.replicas[1].Status.IndexReady = false },
		"slow to answer":                       func(o *observation) { o.replicas[1].Status.Stuck = true },
		"has a gap":                            func(o *observation) { o.replicas[0].Status.Gaps = 1 },
		"No store has reported for 4s":         func(o *observation) { o.storeSilences[7] = 4 * time.Second },
		"1 of 2 stores, starting with store 8": func(o *observation) { o.storeSilences[8] = time.Minute },
		"stores' state is unknown":             func(o *observation) { o.storesErr = client.ErrUnavailable },
		"servers' state is unknown":            func(o *observation) { o.feeds, o.feedsErr = nil, client.ErrUnavailable },
		"Feed server f is unreachable":         func(o *observation) { o.feeds[0] = survey.Feed{Address: "f", Err: client.ErrUnavailable} },
		"not yet heard":                        func(o *observation) { o.feeds[0].Lag.Status = &quarryv1.FeedStatusResponse{CapturedRanges: 1} },
		"5s behind":                            func(o *observation) { o.feeds[0].AnsweredAt = o.feeds[0].AnsweredAt.Add(5 * time.Second) },
	} {
		seen := healthyCluster()
		fail(&seen)
		result := newOverview(seen)
		require.False(t, result.Healthy, want)
		require.Contains(t, strings.Join(result.Problems, " "), want)
	}
}

func TestASmallMapMayPauseBetweenHeartbeats(t *testing.T) {
	require.Empty(t, storeProblems(map[uint64]time.Duration{7: 10 * time.Second}, 1))
	require.NotEmpty(t, storeProblems(map[uint64]time.Duration{7: time.Minute}, 1))
}

func TestOnlyTheLatestTermHasALeader(t *testing.T) {
	seen := healthyCluster()
	seen.replicas[1].Status.Leader, seen.replicas[1].Status.Term = 2, 6
	rows := newOverview(seen).Replicas
	require.Equal(t, []string{"deposed", "leader"}, []string{rows[0].State, rows[1].State})
}
