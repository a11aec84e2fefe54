package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/probe"
)

// healthyCluster was observed a minute ago, as if another server had held up the survey.
func healthyCluster() (seen health.Observation) {
	at := time.Now().Add(-time.Minute).Truncate(time.Millisecond)
	for id := uint64(1); id <= 3; id++ {
		status := &quarryv1.StatusResponse{Id: id, Leader: 1, Term: 5, Serving: true, IndexReady: true, Regions: 1000}
		seen.Replicas = append(seen.Replicas, probe.Replica{ID: id, Status: status, AnsweredAt: at})
	}
	status := &quarryv1.FeedStatusResponse{Resolved: uint64(region.TimestampAt(at.Add(-200 * time.Millisecond)))}
	seen.Feeds = []probe.Feed{{Lag: &quarryv1.LagResponse{Status: status}, AnsweredAt: at}}
	return seen
}

func TestFiguresAreAsOfEachServersAnswer(t *testing.T) {
	result := newOverview(healthyCluster())
	require.True(t, result.Healthy, result.Problems)
	require.EqualValues(t, 200, *result.Feeds[0].LagMillis)
	require.GreaterOrEqual(t, result.Leader.AgeMillis, time.Minute.Milliseconds())
}

func TestOnlyTheLatestTermHasALeader(t *testing.T) {
	seen := healthyCluster()
	seen.Replicas[1].Status.Leader, seen.Replicas[1].Status.Term = 2, 6
	rows := newOverview(seen).Replicas
	require.Equal(t, []string{"deposed", "leader"}, []string{rows[0].State, rows[1].State})
}

func TestOnlySubscribersThatAreBehindAreListed(t *testing.T) {
	seen, now := healthyCluster(), time.Now()
	behind := func(label string, by time.Duration) *quarryv1.Subscriber {
		return &quarryv1.Subscriber{Label: label, Address: "host:1", Available: uint64(region.TimestampAt(now)), Resolved: uint64(region.TimestampAt(now.Add(-by)))}
	}
	seen.Feeds[0].Lag.Subscribers = []*quarryv1.Subscriber{behind("slow", 5*time.Second), behind("live", 100*time.Millisecond)}
	seen.Feeds = append(seen.Feeds, probe.Feed{Lag: &quarryv1.LagResponse{Subscribers: []*quarryv1.Subscriber{behind("", time.Minute), behind("slow", 9*time.Second)}}})
	late := newOverview(seen).Late
	require.Len(t, late, 2)
	require.Equal(t, []any{"host:1", int64(60_000), "slow", int64(9000)}, []any{late[0].Name, late[0].UnreadMillis, late[1].Name, late[1].UnreadMillis})
	require.Empty(t, newOverview(seen.Within(new(security.Limits))).Late, "a tenant is told of no subscriber")
}
