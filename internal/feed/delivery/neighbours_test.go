package delivery

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// longBytes is longer than any send buffer, and than an ordinary page.
const longBytes = 2 * history.PageBytes

// appendLong logs one change that is longer than any send buffer, in a block of its own.
func (b *bench) appendLong(key byte, valueBytes int) {
	_, _ = b.log.AppendEncoded(feedwire.AppendChange(nil, &region.Change{Key: []byte{key}, Value: make([]byte, valueBytes), Timestamp: logBase + 1}))
	b.log.Seal()
}

// overLink subscribes as a Go client does, over a link that takes a pause for each 4 KiB. It returns
// what gives the changes that have come.
func (b *bench) overLink(t *testing.T, asked *quarryv1.SubscribeRequest, pause time.Duration) func() []region.Change {
	near, far := net.Pipe()
	body, err := proto.Marshal(asked)
	require.NoError(t, err)
	m := newMux(b.Service, near)
	require.NoError(t, b.admitTo(m, body))
	m.handle(grant(1 << 24))
	b.serving.Go(func() { _ = m.run(b.ctx); m.close() })
	context.AfterFunc(b.ctx, func() { _ = far.Close() })
	var mu sync.Mutex
	var got []region.Change
	b.serving.Go(func() {
		var parts feedwire.Parts
		_ = wire.NewFrameReader(far).Each(func(frame wire.Frame) error {
			if frame.Op == feedwire.OpKeepAlive {
				return nil
			}
			data, _, _ := feedwire.ReadBatch(frame)
			if wait := pause * time.Duration(len(data)/narrowBytes); wait > 0 {
				wake.Sleep(b.ctx, wait)
			}
			mu.Lock()
			defer mu.Unlock()
			var err error
			got, err = feedwire.ReadChanges(got, bytes.Clone(parts.Join(data, frame.Op == feedwire.OpPart)))
			return err
		})
	})
	return func() []region.Change {
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		return got
	}
}

func contentsOf(key byte) *quarryv1.SubscribeRequest {
	return &quarryv1.SubscribeRequest{Range: oneKey(key), After: logBase, Contents: true}
}

func TestASlowLinkKeepsNoLongValueFromOthers(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const valueBytes = 800 << 10
		b.sessions.Pins = session.NewPins(valueBytes)
		slow := b.overLink(t, &quarryv1.SubscribeRequest{Range: oneKey(0), After: logBase}, 3*time.Millisecond)
		slowGRPC := b.subscribe(&quarryv1.SubscribeRequest{Range: oneKey(0), After: logBase}, 25*time.Millisecond)
		framed := b.overLink(t, &quarryv1.SubscribeRequest{Range: oneKey(1), After: logBase}, 0)
		overGRPC := b.subscribe(&quarryv1.SubscribeRequest{Range: oneKey(1), After: logBase}, 0)
		b.appendLong(0, valueBytes)
		time.Sleep(longestRound)
		b.appendLong(1, valueBytes/4)
		time.Sleep(2 * longestRound)
		require.Len(t, framed(), 1)
		require.Equal(t, 1, overGRPC.changes())
		require.Empty(t, slow())
		require.Zero(t, slowGRPC.changes())
		time.Sleep(5 * time.Second)
		require.Len(t, slow(), 1)
		require.Equal(t, 1, slowGRPC.changes())
	})
}

func TestStreamsThatStallInALongValueHoldNoPages(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const crowd, stall = 8, 8 * time.Second
		b.limitPages(2*longBytes + longBytes/4)
		b.sessions.Pins = session.NewPins(longBytes)
		b.store(crowd+1, 1, longBytes)
		var stalled []*listener
		for key := range byte(crowd) {
			stalled = append(stalled, b.subscribe(contentsOf(key), stall+time.Duration(key)))
		}
		time.Sleep(2 * time.Second)
		other := b.overLink(t, contentsOf(crowd), 0)
		time.Sleep(longestRound)
		require.Len(t, other(), 1)
		runtime.GC()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, crowd+1, b.yielded.Load(), "nothing is read again before its subscriber takes more")

		time.Sleep(stall * (longBytes/(31<<10) + 5))
		for _, l := range stalled {
			l.requireCaughtUp(t, 1)
		}
	})
}

func TestSlowLinksTakeTurnsWithThePages(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const crowd = 5
		b.limitPages(longBytes)
		b.sessions.Pins = session.NewPins(longBytes)
		b.store(crowd+1, 1, 10)
		var slow []func() []region.Change
		for key := range byte(crowd) {
			b.stored[key].Value = bytes.Repeat([]byte{key, 1, 2}, longBytes/3)
		}
		for key := range byte(crowd) {
			slow = append(slow, b.overLink(t, contentsOf(key), 4*time.Millisecond))
		}
		time.Sleep(longestRound)
		other := b.overLink(t, contentsOf(crowd), 0)
		// It waits for the one that has the page, and for the first of those that wait.
		time.Sleep(2 * (history.PageTurn + 2*history.StallTime))
		require.Len(t, other(), 1)
		// Each is left in the middle of a value that is no longer in memory.
		for range 3 {
			runtime.GC()
			time.Sleep(history.PageTurn)
		}
		time.Sleep(time.Minute)
		for key, got := range slow {
			require.Equal(t, b.stored[key:key+1], got())
		}
	})
}

func TestAServerGivesWayOnlyForTimeInWhichItRan(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		peer := &quarryv1.FeedServer{Address: "peer", Leased: true}
		b.source.SetView(&source.View{Directory: &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{peer}}})
		// None of its goroutines gets a core.
		time.Sleep(time.Minute)
		require.True(t, b.source.Healthy())

		b.serving.Go(func() { b.source.Mesh.Clock.Run(b.ctx) })
		time.Sleep(700 * time.Millisecond)
		require.True(t, b.source.Healthy())
		time.Sleep(60 * time.Millisecond)
		require.False(t, b.source.Healthy())
		b.out.Changes(nil)
		require.True(t, b.source.Healthy())

		// One that has no changes to take in is well for as long as it seals.
		b.serving.Go(func() { _ = b.source.Advance(b.ctx) })
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			require.True(t, b.source.Healthy())
		}
	})
}
