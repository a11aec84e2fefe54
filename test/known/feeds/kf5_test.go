//go:build known

package cases

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// A feed outlives its move from a slow server, though retention passes it after the other has answered its probes.
func TestKF5_AMoveEndsNoFeedThatCouldHaveStayed(t *testing.T) {
	leaveSlowServer(t, refusal.Expired.Because("the start is before the retention point"))
}

// Retention has not passed it.
func TestKF5_Control(t *testing.T) { leaveSlowServer(t, nil) }

// twoServers has a slow one, which is the first to be asked. The other answers a subscription with verdict.
type twoServers struct {
	now     time.Time
	slow    string
	verdict error
	moved   bool
}

type reply struct {
	resolved region.Timestamp
	at       time.Time
	err      error
}

func (reply) Read() (feedwire.Message, bool)                 { return feedwire.Message{}, false }
func (r reply) State() (bool, error)                         { return r.err == nil, r.err }
func (r reply) Answer() (region.Timestamp, time.Time, error) { return r.resolved, r.at, nil }
func (reply) Close()                                         {}

func (n *twoServers) Open(server string, _ *quarryv1.SubscribeRequest) merge.Stream {
	if n.slow = cmp.Or(n.slow, server); server == n.slow {
		return reply{}
	}
	n.moved = true
	return reply{err: n.verdict}
}

func (n *twoServers) Probe(server string, _ *quarryv1.SubscribeRequest) merge.Probe {
	if server == n.slow {
		return reply{}
	}
	return reply{resolved: region.TimestampAt(n.now), at: n.now}
}

func (*twoServers) Refresh(bool) {}

func leaveSlowServer(t *testing.T, verdict error) {
	n, middle := &twoServers{now: time.Now(), verdict: verdict}, []byte("m")
	var directory merge.Directory
	directory.Update(&quarryv1.ListFeedServersResponse{
		Servers: []*quarryv1.FeedServer{{Address: "a", Leased: true, CaughtUp: true}, {Address: "b", Leased: true, CaughtUp: true}},
		Shards: &quarryv1.FeedShards{Generation: 1, Shards: []*quarryv1.FeedShard{
			{Server: "a", Range: &quarryv1.KeyRange{End: middle}}, {Server: "b", Range: &quarryv1.KeyRange{Start: middle}},
		}},
	})
	feed := merge.New(merge.Config{Keys: region.Range{End: middle}, After: region.TimestampAt(n.now), Directory: &directory, Network: n}, n.now)
	for range 1000 {
		n.now = n.now.Add(50 * time.Millisecond)
		_, _, err := feed.Read(n.now)
		require.NoError(t, err)
	}
	require.True(t, n.moved)
}
