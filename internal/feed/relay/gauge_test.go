package relay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

func TestASlowRelayCostsNoEventAndIsPassedOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, passOverASlowRelay)
}

func passOverASlowRelay(t *testing.T) {
	w := pipedWorld(t, 2)
	here, relay := w.servers[0], w.servers[1]
	// Whatever the servers' addresses, the other is then the relay of every store.
	here.SetServers([]string{here.config.Address, relay.config.Address}, here.config.Address)
	here.follow()
	w.expect(here)
	w.await(func() bool { return here.Status().RelayedStores == 0 })
	relay.slow.Store(true)
	for range 8 {
		w.write(64 << 10) // Four minutes' worth in all.
	}
	w.expect(here)
	for store := range uint64(testStores) {
		here.Want(store+1, nil) // The slow link confirms no filter in time.
		_, err := here.Scan(t.Context(), store, []byte("x"), storewire.ReceiveAll)
		require.NoError(t, err)
	}
}

func TestARelayIsTriedAgainWhileASlowOneHasYetToAnswer(t *testing.T) {
	t.Parallel()
	prompt, slow := newLink("prompt"), newLink("slow")
	order := []*link{prompt, slow}
	r := &route{mesh: New(Config{}), attempts: map[*link]*attempt{}}
	r.at.Store(new(storewire.Cursor))
	r.begin(prompt)
	r.begin(slow)
	r.attempts[prompt].failure.Store(&failure{at: time.Now().Add(-2 * retryAfter)})
	_, err := r.steer(order, order[1:])
	require.NoError(t, err)
	require.True(t, r.attempts[prompt].isHopeful() && r.attempts[slow].isHopeful())
}

func TestOnlyWaitingForAnEchoMakesALinkSlow(t *testing.T) {
	t.Parallel()
	const read = 100 * time.Millisecond
	for name, c := range map[string]struct {
		// Each read waits, and what it brought then takes some work. echoes is how many probes are answered.
		wait, work      time.Duration
		reads, echoes   int
		overflows, slow bool
		// away is how many reads pass before an echo.
		away int
	}{
		"echoes stop":                       {wait: read, reads: 50, echoes: 1, slow: true},
		"the relay's queue overflows":       {wait: read, reads: 50, echoes: 50, overflows: true, slow: true},
		"the reader makes it overflow":      {wait: read, work: 2 * read, reads: 50, echoes: 50, overflows: true},
		"the relay is far away":             {wait: read, reads: 35, echoes: 50, away: 2, slow: true},
		"the link keeps stalling":           {wait: 2 * read, reads: 5, echoes: 50, slow: true},
		"they go on":                        {wait: read, reads: 50, echoes: 50},
		"the reader has a backlog":          {work: time.Second, reads: 50, echoes: 1},
		"the reader is paused now and then": {wait: time.Minute, reads: 4, echoes: 1},
	} {
		g := gauge{timeouts: timeouts.Default}
		var now time.Duration
		var probe, slow bool
		for i, due := 0, -1; i < c.reads; i++ {
			if probe, slow = g.wait(now, now+c.wait); probe {
				due = i + c.away
			}
			if i == due && c.echoes > 0 {
				g.echo(c.overflows, now+c.wait)
				c.echoes--
			}
			now += c.wait + c.work
		}
		require.Equal(t, c.slow, slow, name)
		g.echo(false, now)
		_, slow = g.wait(now, now+detourTime/2)
		require.Equal(t, c.slow, slow, name)
		_, slow = g.wait(now, now+detourTime)
		require.False(t, slow, name)
	}
}

func TestAnEchoSaysWhetherTheQueueHasOverflowedSinceTheLast(t *testing.T) {
	t.Parallel()
	p := &peer{out: newOutbox()}
	require.False(t, p.out.offer(0, 1, []byte("batch")))
	for _, overflowed := range []bool{true, false} {
		require.NoError(t, p.handle(t.Context(), wire.Frame{Op: opPing, Body: []byte{1}}))
		require.Equal(t, echoFrame(overflowed), p.out.take()[0])
	}
}

func TestAServerWhoseLinksAreMostlySlowKeepsItsRelays(t *testing.T) {
	t.Parallel()
	links := []*link{newLink("a"), newLink("b"), newLink("c"), newLink("own")}
	for i, want := range [][]*link{links[:1], links[:2], nil} {
		links[i].slow.Store(true)
		require.True(t, slices.Equal(want, passedOver(links)))
	}
}
