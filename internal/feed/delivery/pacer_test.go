package delivery

import (
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/source"
)

// lossyConn is a framed connection that records when it is written to, and says what TCP has lost.
// Each batch after the one that accepts the subscription counts as a resolved timestamp.
type lossyConn struct {
	net.Conn
	listener
	accepted bool
	lost     atomic.Uint32
}

func (*lossyConn) RemoteAddr() net.Addr { return new(net.TCPAddr) }

func (c *lossyConn) Write(written []byte) (int, error) {
	frames, err := wire.NewFrameReader(bytes.NewReader(written)).Next()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.messages = append(c.messages, time.Now())
	for _, frame := range frames {
		if frame.Op == feedwire.OpBatch && c.accepted {
			c.resolves = append(c.resolves, time.Now())
		}
		c.accepted = c.accepted || frame.Op == feedwire.OpBatch
	}
	return len(written), err
}

// connect serves a connection with one subscription.
func (b *bench) connect(t *testing.T) *lossyConn {
	return b.connectFor(t, &quarryv1.SubscribeRequest{After: logBase})
}

func (b *bench) connectFor(t *testing.T, asked *quarryv1.SubscribeRequest) *lossyConn {
	c := new(lossyConn)
	m := newMux(b.Service, c)
	m.pace.moment, m.pace.path = 0, func() pathState { return pathState{lost: c.lost.Load()} }
	body, err := proto.Marshal(asked)
	require.NoError(t, err)
	require.NoError(t, b.admitTo(m, body))
	m.handle(request{id: 1, credit: 1 << 30})
	b.serving.Go(func() {
		defer m.close()
		_ = m.run(b.ctx)
	})
	return c
}

func TestInACrowdOnlyAConnectionThatIsSentMuchIsSentToOnEveryBeat(t *testing.T) {
	for changes, want := range map[int]time.Duration{1: longestRound, 20: beat.Every} {
		t.Run("", func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.senderCount.Add(2000)
				c := b.connect(t)
				for range 500 {
					_, _ = b.log.AppendEncoded(bytes.Repeat(feedwire.AppendChange(nil, &region.Change{Timestamp: b.tickFor(time.Millisecond) + 1, Value: make([]byte, 400)}), changes))
					b.log.Seal()
				}
				_, gaps := c.take()
				require.Equal(t, want, slices.Sorted(slices.Values(gaps))[len(gaps)*3/4])
			})
		})
	}
}

func TestLostPacketsSlowOnlyTheirOwnConnectionAndNotForLong(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.senderCount.Add(1000)
		lossy, other := b.connect(t), b.connect(t)
		for range 2000 {
			lossy.lost.Add(1)
			b.tickFor(time.Millisecond)
		}
		gaps, _ := lossy.take()
		require.Equal(t, 250*time.Millisecond, slices.Max(gaps))
		b.tickFor(11 * time.Second)
		gaps, _ = lossy.take()
		require.Equal(t, longestRound, gaps[len(gaps)-1])
		gaps, _ = other.take()
		require.Equal(t, longestRound, slices.Max(gaps))
	})
}

// The losses begin in each round of a keep-alive's period in turn.
func TestAQuietConnectionIsKeptAliveThoughItLosesPackets(t *testing.T) {
	for round := range 7 {
		t.Run("", func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.senderCount.Add(1000)
				c := b.connect(t)
				time.Sleep(time.Duration(round) * longestRound)
				for second := range 30 {
					time.Sleep(time.Second)
					c.lost.Store(2 * uint32(max(second-10, 0)))
				}
				gaps, resolves := c.take()
				require.Empty(t, resolves)
				require.GreaterOrEqual(t, len(gaps), 59)
				require.LessOrEqual(t, slices.Max(gaps), feedwire.KeepAlive)
			})
		})
	}
}

func TestOnlyTheLossesOfAFullNetworkSlowAConnection(t *testing.T) {
	for name, test := range map[string]struct {
		lossEvery, packets uint32
		queued             time.Duration
		slowed             bool
	}{
		"rare losses":           {lossEvery: 20},
		"a queue and no loss":   {lossEvery: 1000, queued: 40 * time.Millisecond},
		"rare losses, queueing": {lossEvery: 20, queued: 5 * time.Millisecond, slowed: true},
		"frequent losses":       {lossEvery: 5, slowed: true},
		"full packets":          {lossEvery: 5, packets: 8, queued: 5 * time.Millisecond},
	} {
		var rounds uint32
		p := pacer{path: func() pathState {
			return pathState{sent: rounds * max(test.packets, 1), lost: rounds / test.lossEvery, queued: test.queued}
		}}
		for ; rounds <= 100; rounds++ {
			p.adjust(longestRound)
		}
		require.Equal(t, test.slowed, p.wait(time.Now()) > longestRound, name)
	}
}

func TestAConnectionToAServerThatGivesWayEndsAtItsFirstRound(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.source.Timeouts.Stuck = 0
		b.source.SetView(&source.View{Now: logBase, Directory: &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: "other", Leased: true}}}})
		m := newMux(b.Service, new(lossyConn))
		defer m.close()
		require.ErrorIs(t, m.run(b.ctx), source.ErrGivingWay)
	})
}
