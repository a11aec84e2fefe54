//go:build known

package cases

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// A subscriber that leaves a stalled server inside a long value goes back, if the other refuses it as expired.
func TestKF5_ASubscriberThatMovesInsideALongValueDoesNotExpire(t *testing.T) { leaveAfter(t, true) }

// The value had come whole.
func TestKF5_Control(t *testing.T) { leaveAfter(t, false) }

// stalling is two servers. The first to be asked gives one message and stalls. The other answers probes, and then refuses.
type stalling struct {
	now     time.Time
	slow    string
	first   *oneMessage
	refused bool
}

type oneMessage struct {
	next feedwire.Message
	err  error
}

func (s *oneMessage) Read() (m feedwire.Message, some bool) {
	m, s.next = s.next, m
	return m, m.Changes != nil
}

func (s *oneMessage) State() (bool, error) { return s.err == nil, s.err }
func (*oneMessage) Close()                 {}

type answer region.Timestamp

func (a answer) Answer() (region.Timestamp, time.Time, error) {
	return region.Timestamp(a), region.Timestamp(a).Time(), nil
}
func (answer) Close() {}

func (n *stalling) Open(server string, _ *quarryv1.SubscribeRequest) merge.Stream {
	if n.refused, n.slow = n.slow != "", cmp.Or(n.slow, server); n.refused {
		return &oneMessage{err: refusal.Expired.Because("the start is before the retention point")}
	}
	return n.first
}

func (n *stalling) Probe(server string, _ *quarryv1.SubscribeRequest) merge.Probe {
	if server == n.slow {
		return answer(0)
	}
	return answer(region.TimestampAt(n.now))
}

func (*stalling) Refresh(bool) {}

func leaveAfter(t *testing.T, part bool) {
	change := feedwire.AppendChange(nil, &region.Change{Key: []byte("a"), Timestamp: 1})
	n, middle := &stalling{now: time.Unix(1<<30, 0), first: &oneMessage{next: feedwire.Message{Changes: change, Part: part}}}, []byte("m")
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
		if _, _, err := feed.Read(n.now); !errors.Is(err, merge.ErrTorn) {
			require.NoError(t, err)
		}
	}
	require.True(t, n.refused)
}
