package merge_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

func TestAFeedThatIsRefusedAsExpiredGoesBackToTheStreamThatItLeft(t *testing.T) {
	n, feed := leaveSlowServer(t, refusal.Expired.Because("the start is before the retention point"))
	require.False(t, n.first.closed)
	n.first.next = feed.Resolved() + 1
	m, _, err := feed.Read(n.now)
	require.NoError(t, err)
	require.Equal(t, feed.Resolved(), m.Resolved)
	feed.Close()
	require.True(t, n.first.closed)
}

func TestTheStreamThatAFeedLeftIsClosedOnceTheNewOneAdvances(t *testing.T) {
	n, feed := leaveSlowServer(t, nil)
	n.last.next = feed.Resolved() + 1
	n.run(t, feed, 10)
	require.True(t, n.first.closed)
}

// leaveInALongValue returns a feed that has had half of one, and then asked the other server, which has yet to answer.
func leaveInALongValue(t *testing.T) (n *twoServers, feed *merge.Feed, rest []byte) {
	change := feedwire.AppendChange(nil, &region.Change{Key: []byte("a"), Value: make([]byte, 100), Timestamp: 1})
	n = &twoServers{now: time.Now(), hesitates: true, first: &scripted{changes: change[:50], part: true}}
	feed = n.follow(false)
	for steps := 0; n.last == nil; steps++ {
		require.Less(t, steps, 1000)
		n.run(t, feed, 1)
	}
	n.run(t, feed, 3)
	return n, feed, change[50:]
}

func TestAFeedThatMovedInALongValueGoesBackToFinishItIfItHasExpired(t *testing.T) {
	n, feed, rest := leaveInALongValue(t)
	n.last.err, n.first.changes, n.first.part = refusal.Expired.Because("the start is before the retention point"), rest, false
	m, _, err := feed.Read(n.now)
	require.NoError(t, err)
	require.Equal(t, feedwire.Message{Changes: rest}, m)
}

func TestAFeedThatMovedInALongValueGivesItUpAtAnyOtherAnswer(t *testing.T) {
	for _, answer := range []error{nil, refusal.Unavailable.Because("it is stopping")} {
		n, feed, rest := leaveInALongValue(t)
		n.last.unanswered, n.last.err, n.first.changes = false, answer, rest
		_, _, err := feed.Read(n.now)
		require.ErrorIs(t, err, merge.ErrTorn)
		require.True(t, n.first.closed)
	}
}

type scripted struct {
	changes []byte
	part    bool
	// unanswered says that it is neither accepted nor refused.
	unanswered bool
	next       region.Timestamp
	err        error
	closed     bool
}

func (s *scripted) Read() (m feedwire.Message, some bool) {
	m.Resolved, s.next = s.next, 0
	m.Changes, m.Part, s.changes = s.changes, s.part, nil
	return m, m.Resolved != 0 || m.Changes != nil
}

func (s *scripted) State() (bool, error) { return s.err == nil && !s.unanswered, s.err }
func (s *scripted) Close()               { s.closed = true }

// twoServers has a slow one, which is the first to be asked. The other answers a subscription with verdict.
type twoServers struct {
	now       time.Time
	slow      string
	verdict   error
	hesitates bool
	// first is the slow one's stream, and last the other's latest.
	first, last *scripted
}

type reply struct {
	resolved region.Timestamp
	at       time.Time
}

func (r reply) Answer() (region.Timestamp, time.Time, error) { return r.resolved, r.at, nil }
func (reply) Close()                                         {}

func (n *twoServers) Open(server string, _ *quarryv1.SubscribeRequest) merge.Stream {
	if n.slow = cmp.Or(n.slow, server); server == n.slow {
		n.first = cmp.Or(n.first, new(scripted))
		return n.first
	}
	n.last = &scripted{err: n.verdict, unanswered: n.hesitates}
	return n.last
}

func (n *twoServers) Probe(server string, _ *quarryv1.SubscribeRequest) merge.Probe {
	if server == n.slow {
		return reply{}
	}
	return reply{resolved: region.TimestampAt(n.now), at: n.now}
}

func (*twoServers) Refresh(bool) {}

func leaveSlowServer(t *testing.T, verdict error) (*twoServers, *merge.Feed) {
	return leaveSlowServerIn(t, false, verdict)
}

func leaveSlowServerIn(t *testing.T, contents bool, verdict error) (*twoServers, *merge.Feed) {
	n := &twoServers{now: time.Now(), verdict: verdict}
	feed := n.follow(contents)
	n.run(t, feed, 1000)
	require.NotNil(t, n.last)
	return n, feed
}

func (n *twoServers) follow(contents bool) *merge.Feed {
	config := n.config()
	config.Contents = contents
	return merge.New(config, n.now)
}

func (n *twoServers) config() merge.Config {
	middle := []byte("m")
	var directory merge.Directory
	directory.Update(&quarryv1.ListFeedServersResponse{
		Servers: []*quarryv1.FeedServer{{Address: "a", Leased: true, CaughtUp: true}, {Address: "b", Leased: true, CaughtUp: true}},
		Shards: &quarryv1.FeedShards{Generation: 1, Shards: []*quarryv1.FeedShard{
			{Server: "a", Range: &quarryv1.KeyRange{End: middle}}, {Server: "b", Range: &quarryv1.KeyRange{Start: middle}},
		}},
	})
	return merge.Config{Keys: region.Range{End: middle}, After: region.TimestampAt(n.now), Directory: &directory, Network: n}
}

func (n *twoServers) run(t *testing.T, feed *merge.Feed, steps int) {
	for range steps {
		n.now = n.now.Add(50 * time.Millisecond)
		_, _, err := feed.Read(n.now)
		require.NoError(t, err)
	}
}
