package delivery

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/server/internal/feed/session"
)

// notedConn takes whatever is written at once.
type notedConn struct {
	net.Conn
	note func()
}

func (notedConn) RemoteAddr() net.Addr { return new(net.TCPAddr) }

func (c notedConn) Write(frames []byte) (int, error) {
	c.note()
	return len(frames), nil
}

func TestAHolderWithManyConnectionsCatchesUpNoFasterThanOneWithOne(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const crowd, many, one = 20, fairshare.Claimant(3), fairshare.Claimant(7)
		b.appendMegabyte()
		time.Sleep(time.Second)
		b.takePermits()
		var mu sync.Mutex
		var writers []fairshare.Claimant
		body, err := proto.Marshal(&quarryv1.SubscribeRequest{After: logBase})
		require.NoError(t, err)
		for _, claimant := range append(slices.Repeat([]fairshare.Claimant{many}, crowd), one) {
			m := newMux(b.Service, notedConn{note: func() { mu.Lock(); defer mu.Unlock(); writers = append(writers, claimant) }})
			m.Claimant, m.aliveAt = claimant, time.Now()
			require.NoError(t, b.admitTo(m, body))
			m.handle(request{id: 1, credit: 1 << 24})
			b.serving.Go(func() { _ = m.run(b.ctx); m.close() })
			synctest.Wait()
		}
		writers = nil
		b.permits.passOn()
		synctest.Wait()
		// The last connection would otherwise have had one write in each round of all.
		require.Contains(t, writers[:crowd/2], one)
	})
}

func TestHoldersTakeTurnsOnAnotherServersConnection(t *testing.T) {
	var r rotation
	for id, claimant := range []fairshare.Claimant{3, 3, 3, 7, 7, 11} {
		r.add(&subscription{id: uint32(id), claimant: claimant})
	}
	var order []uint32
	for !r.empty() {
		order = append(order, r.take().id)
	}
	require.Equal(t, []uint32{0, 3, 5, 1, 4, 2}, order)
}

func TestSubscribersGiveBackAsMuchMemoryAsTheRegionsHaveTaken(t *testing.T) {
	for name, subscribe := range transports {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				const subscribers = 100
				memory, request := b.sessions.Memory, &quarryv1.SubscribeRequest{After: logBase}
				for range subscribers {
					subscribe(t, b, proto.CloneOf(request))
				}
				synctest.Wait()
				memory.Of(0).Seize(3 * share)
				half := memory.Debt() / 2
				memory.Of(0).Release(half)
				require.Greater(t, half, session.ChargeFor(request))

				time.Sleep(2 * longestRound)
				require.Zero(t, memory.Debt())
				require.InDelta(t, subscribers/2, b.sessions.SubscriberCount.Load(), 3)
			})
		})
	}
}
