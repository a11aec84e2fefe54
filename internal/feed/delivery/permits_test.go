package delivery

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
)

// appendMegabyte logs 1,024 changes to one key.
func (b *bench) appendMegabyte() {
	for i := range region.Timestamp(1 << 10) {
		_, _ = b.log.AppendEncoded(feedwire.AppendChange(nil, &region.Change{Key: []byte{0}, Value: make([]byte, 1<<10), Timestamp: logBase + 1 + i}))
	}
	b.log.Seal()
}

// takePermits leaves the server none, as an endless crowd would, until giveBack is called.
func (b *bench) takePermits() (giveBack func()) {
	for range cap(b.permits.free) {
		<-b.permits.free
	}
	return func() {
		for range cap(b.permits.free) {
			b.permits.passOn()
		}
	}
}

// subscribeFramed is subscribe on a connection of its own. If stalled, that is never read.
func (b *bench) subscribeFramed(t *testing.T, asked *quarryv1.SubscribeRequest, stalled bool) *listener {
	near, far := net.Pipe()
	body, err := proto.Marshal(asked)
	require.NoError(t, err)
	m, l := newMux(b.Service, near), new(listener)
	require.NoError(t, b.admitTo(m, body))
	m.handle(request{id: 1, credit: 1 << 24})
	m.aliveAt = time.Now()
	b.serving.Go(func() { _ = m.run(b.ctx); m.close() })
	b.serving.Go(func() { <-b.ctx.Done(); _ = far.Close() })
	b.serving.Go(func() {
		for reader := wire.NewFrameReader(far); !stalled; {
			frames, err := reader.Next()
			if err != nil {
				return
			}
			l.mu.Lock()
			for _, frame := range frames {
				data, resolved, _ := feedwire.ReadBatch(frame)
				changes, _ := feedwire.ReadChanges(nil, data)
				l.firsts, l.resolved = l.firsts+len(changes), max(l.resolved, resolved)
			}
			l.mu.Unlock()
		}
	})
	return l
}

func (l *listener) changes() int {
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.firsts
}

var transports = map[string]func(*testing.T, *bench, *quarryv1.SubscribeRequest) *listener{
	"gRPC": func(_ *testing.T, b *bench, r *quarryv1.SubscribeRequest) *listener { return b.subscribe(r, 0) },
	"framed": func(t *testing.T, b *bench, r *quarryv1.SubscribeRequest) *listener {
		return b.subscribeFramed(t, r, false)
	},
}

func TestOnlyThoseWhoCatchUpWaitForPermits(t *testing.T) {
	for name, subscribe := range transports {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				giveBack := b.takePermits()
				live := subscribe(t, b, &quarryv1.SubscribeRequest{After: logBase})
				b.appendMegabyte()
				time.Sleep(longestRound)
				require.Equal(t, 1<<10, live.changes())

				time.Sleep(time.Second)
				behind := subscribe(t, b, &quarryv1.SubscribeRequest{After: logBase})
				time.Sleep(longestRound)
				first := behind.changes()
				time.Sleep(streamKeepAlive)
				require.Greater(t, behind.changes(), first, "a crowd must not starve it")
				require.Less(t, behind.changes(), 1<<10)

				giveBack()
				require.Equal(t, 1<<10, behind.changes())
			})
		})
	}
}

func TestThoseWhoStallHoldNoPermit(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.appendMegabyte()
		time.Sleep(time.Second)
		for range cap(b.permits.free) {
			b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, time.Hour)
			b.subscribeFramed(t, &quarryv1.SubscribeRequest{After: logBase}, true)
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, 1<<10, b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0).changes())
	})
}

func TestFewSubscribersGetAPassUnlessThoseBeforeThemLeft(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for leave, want := range map[bool]int{false: sparePasses, true: 1000} {
			p, granted := make(passes, sparePasses), 0
			for range 1000 {
				from := new(session.Sender)
				// Each has two subscriptions.
				_, _ = p.deal(&quarryv1.SubscribeRequest{AsksPass: true}, from)
				if _, err := p.deal(&quarryv1.SubscribeRequest{AsksPass: true}, from); err == nil {
					granted++
				}
				_, _ = p.deal(&quarryv1.SubscribeRequest{Left: leave || granted == sparePasses && from.PassUntil.Load() == 0}, from)
			}
			require.Equal(t, want, granted)
		}
	})
}
