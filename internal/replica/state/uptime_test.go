package state

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// serve passes d as a leader with a steady clock would, and returns the retention point.
func (l *log) serve(d time.Duration) uint64 {
	for range d / TickPeriod {
		l.now += rules.TickMillis
		require.NoError(l, l.command(Tick, nil).Err)
	}
	point, _ := l.Retention()
	return uint64(point)
}

// reload replaces the state with its own snapshot.
func (l *log) reload() {
	before := l.snapshot()
	require.NoError(l, l.Restore(l.position, bufio.NewReader(bytes.NewReader(before))))
	require.Equal(l, before, l.snapshot())
}

func (l *log) subscription(name string) *quarryv1.Subscription {
	page, _ := l.Subscriptions("", feeds.MaxSubscriptions, l.now)
	for _, s := range page {
		if s.GetName() == name {
			return s
		}
	}
	return nil
}

func TestWrongClocksAndOutagesExpireNothing(t *testing.T) {
	const jump = 25 * 60 * 60_000
	for name, trouble := range map[string]func(*log){
		"one fast entry":  func(l *log) { l.now += jump; l.allocate(AllocateTimestamps, 1); l.now -= jump },
		"one fast tick":   func(l *log) { l.now += jump; l.serve(time.Second); l.now -= jump },
		"stays fast":      func(l *log) { l.now += jump },
		"stays slow":      func(l *log) { l.now -= jump },
		"an old snapshot": func(l *log) { l.reload(); l.now += 30 * jump },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			l.serve(time.Minute)
			owed := l.allocate(AllocateTimestamps, 1)
			require.NoError(t, l.message(RegisterFeedServer, &quarryv1.RegisterFeedServerRequest{Address: "f:1"}))
			l.serve(time.Second)
			require.NoError(t, l.subscribe("s", 0, time.Hour))
			checkpoint := l.subscription("s").GetCheckpoint()

			trouble(l)
			l.serve(20 * time.Second)
			require.Len(t, l.FeedServers(), 1)
			require.Less(t, l.serve(9*time.Minute), owed, "the window has not passed")
			require.Empty(t, l.FeedServers())
			later := l.allocate(AllocateTimestamps, 1)
			require.Equal(t, checkpoint, l.serve(50*time.Minute))
			require.InDelta(t, l.now+40_000, l.subscription("s").GetExpiresMillis(), 1000)

			require.GreaterOrEqual(t, l.serve(time.Minute), later)
			require.Nil(t, l.subscription("s"))
			require.ErrorIs(t, l.subscribe("s", checkpoint, 0), refusal.Expired)
		})
	}
}

func TestRetentionKeepsAWindowOfUptime(t *testing.T) {
	l, rng := newLog(t), rand.New(rand.NewPCG(1, 2))
	const window = 3000
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: window * rules.TickMillis}))
	var issued []uint64
	for second := range 3 * window {
		if rng.IntN(100) == 0 {
			l.now += rng.Int64N(2e8) - 1e8
			l.reload()
		}
		issued = append(issued, l.allocate(AllocateTimestamps, 1))
		point := l.serve(time.Second)
		require.Less(t, point, issued[max(second-window+1, 0)])
		if second > window+3 {
			require.GreaterOrEqual(t, point, issued[second-window-3])
		}
	}
	require.Less(t, lengthOf(l.feeds, "timeline"), 2*feeds.SamplesPerWindow)
}

func TestATickThatTwoLeadersProposeCountsOnce(t *testing.T) {
	l := newLog(t)
	for range 2 {
		require.NoError(t, l.command(Tick, []byte{0}).Err)
	}
	require.Equal(t, rules.TickMillis, l.Uptime())
}

func TestATickThatRepeatsAnotherStillTellsOfAJump(t *testing.T) {
	l := newLog(t)
	l.serve(TickPeriod)
	uptime := uint64(l.Uptime())
	require.NoError(t, l.command(Tick, wire.AppendUints(nil, uptime, 0, 0)).Err)
	counted := l.Uptime()
	require.Zero(t, l.DescribeRetention().GetBehindFrom())

	require.NoError(t, l.command(Tick, wire.AppendUints(nil, uptime, 0, 1)).Err)
	require.NotZero(t, l.DescribeRetention().GetBehindFrom())
	require.Equal(t, counted, l.Uptime())
}
