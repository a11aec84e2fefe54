package proxy

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/relay"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// upstream is a server's stream of eight keys, of which key k changes at each timestamp that leaves k when divided by eight.
type upstream struct {
	refused
	queue    []feedwire.Message
	sent     [8]region.Timestamp
	resolved region.Timestamp
}

func changeAfter(key int, after region.Timestamp) region.Timestamp {
	return after + 1 + (region.Timestamp(key)-after-1)%8
}

func (u *upstream) Read() (m feedwire.Message, some bool) {
	if some = len(u.queue) > 0; some {
		m, u.queue = u.queue[0], u.queue[1:]
	}
	return m, some
}

// send gives a few changes, of which some are repeats, or one in parts.
func (u *upstream) send(rng *rand.Rand) {
	var m feedwire.Message
	count := rng.IntN(4)
	for range count {
		key := rng.IntN(len(u.sent))
		if rng.IntN(20) == 0 {
			u.sent[key] = 0
		}
		u.sent[key] = changeAfter(key, max(u.sent[key], u.resolved))
		m.Changes = feedwire.AppendChange(m.Changes, &region.Change{Key: []byte{byte(key)}, Timestamp: u.sent[key], Value: make([]byte, 1<<rng.IntN(17))})
	}
	least := changeAfter(0, max(u.sent[0], u.resolved))
	for key, ts := range u.sent {
		least = min(least, changeAfter(key, max(ts, u.resolved)))
	}
	if half := len(m.Changes) / 2; count == 1 {
		u.queue, m.Changes = append(u.queue, feedwire.Message{Changes: m.Changes[:half], Part: true}), m.Changes[half:]
	} else if least-1 > u.resolved {
		u.resolved, m.Resolved = least-1, least-1
	}
	u.queue = append(u.queue, m)
}

type tapFollower struct {
	*remoteStream
	parts    feedwire.Parts
	newest   [8]region.Timestamp
	resolved region.Timestamp
}

func (f *tapFollower) check(t *testing.T, m feedwire.Message) {
	changes, err := feedwire.ReadChanges(nil, f.parts.Join(m.Changes, m.Part))
	require.NoError(t, err)
	for _, c := range changes {
		key := int(c.Key[0])
		if c.Timestamp <= f.resolved || c.Timestamp > changeAfter(key, max(f.newest[key], f.resolved)) {
			t.Fatalf("key %d came at %d, after %d and resolved timestamp %d", key, c.Timestamp, f.newest[key], f.resolved)
		}
		f.newest[key] = max(f.newest[key], c.Timestamp)
	}
	for key, ts := range f.newest {
		if changeAfter(key, max(ts, f.resolved)) <= m.Resolved {
			t.Fatalf("%d was resolved while key %d was at %d", m.Resolved, key, ts)
		}
	}
	f.resolved = max(f.resolved, m.Resolved)
}

// loneHub dials no other server.
func loneHub() *Hub {
	over, end := context.WithCancel(context.Background())
	end()
	lone := &source.Source{Config: source.Config{Mesh: relay.New(relay.Config{Timeouts: timeouts.Default})}}
	return NewHub(&session.Registry{Source: lone, Memory: fairshare.NewPool(1 << 30)}, feedconn.NewPool(over, nil), nil)
}

func TestReadersJoinATapAnywhereAndMissNothingUnlessTheyAreToldSo(t *testing.T) {
	t.Parallel()
	s, rng, from := loneHub(), rand.New(rand.NewPCG(1, 0)), &upstream{resolved: 1000}
	shared := newTap(from.resolved, func(func(bool)) merge.Stream { return from })
	var followers [8]*tapFollower
	var refusals, dropped, resolves int
	for range 5000 {
		from.send(rng)
		shared.pull(false)
		require.LessOrEqual(t, shared.bytes, tapBytes)
		i := rng.IntN(len(followers))
		if followers[i] == nil || rng.IntN(40) == 0 {
			after := from.resolved + 30 - region.Timestamp(rng.IntN(200))
			number, ok := shared.start(after, 0)
			if !ok {
				refusals++
				continue
			}
			followers[i] = &tapFollower{resolved: after, remoteStream: &remoteStream{inflow: &tapReader{tap: shared, after: after, number: number}, proxy: &Proxy{hub: s}, crowd: new(crowd)}}
		}
		f := followers[i]
		for range rng.IntN(2 + 10*i) {
			f.proxy.room = make([]byte, 0, 2<<10<<rng.IntN(5))
			m, some := f.Read()
			if !some {
				if _, err := f.State(); errors.Is(err, merge.ErrAgain) {
					followers[i], dropped = nil, dropped+1
				}
				break
			}
			if f.check(t, m); m.Resolved != 0 {
				resolves++
			}
		}
	}
	require.Greater(t, min(refusals, dropped, resolves), 20)
}

func TestAReaderThatStallsKeepsNothingOfATapThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	s, rng, from := loneHub(), rand.New(rand.NewPCG(1, 0)), new(upstream)
	first := newTap(0, func(func(bool)) merge.Stream { return from })
	for len(from.queue) < 10 || !from.queue[len(from.queue)-2].Part {
		from.send(rng)
	}
	from.queue, from.err = from.queue[:len(from.queue)-1], refusal.Unavailable.Because("it is stopping")
	first.pull(true)
	require.NotEmpty(t, first.passages)

	require.NotSame(t, first, s.tapFor(&crowd{size: leastCrowd, tap: first}, new(quarryv1.SubscribeRequest), 0))
	require.Empty(t, first.passages)
	require.Zero(t, first.parts)
	_, err := (&tapReader{tap: first}).State()
	require.ErrorIs(t, err, merge.ErrAgain)
}
