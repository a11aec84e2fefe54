package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/feed/session"
)

// Each is how a relay's path changes between two looks.
var (
	flowing = pathState{carried: 1000}
	clogged = pathState{carried: 1000, unsent: 5000}
	unread  = pathState{carried: 1000, unsent: 5000, unread: 1}
	severed = pathState{unsent: 5000}
)

// relayOver has the server look at some paths for a second.
func (b *bench) relayOver(paths ...pathState) {
	for _, step := range paths {
		var now pathState
		defer b.uplink.add(func() pathState {
			now = pathState{carried: now.carried + step.carried, unsent: step.unsent, unread: now.unread + step.unread}
			return now
		})()
	}
	for range time.Second / uplinkEvery {
		b.uplink.look()
	}
}

func TestOnlyItsOwnLinkMakesAServerFull(t *testing.T) {
	for name, c := range map[string]struct {
		paths []pathState
		full  bool
	}{
		"most paths are clogged":         {[]pathState{clogged, clogged, flowing}, true},
		"all that are in use are":        {[]pathState{clogged, clogged, {}, {}}, true},
		"some peers' links are narrow":   {[]pathState{clogged, clogged, flowing, flowing}, false},
		"its only peer's link is narrow": {[]pathState{clogged}, false},
		"its peers are slow":             {[]pathState{unread, unread}, false},
		"they are out of reach":          {[]pathState{severed, severed}, false},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.relayOver(c.paths...)
				_, err := b.newProbe(&quarryv1.SubscribeRequest{After: logBase}, new(session.Sender))
				require.Equal(t, c.full, err != nil)
			})
		})
	}
}

func TestThoseWhoCatchUpYieldAFullLinkUntilItHasRoom(t *testing.T) {
	for name, subscribe := range transports {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.turns = make(turns, 1)
				b.turns <- struct{}{}
				b.relayOver(clogged, clogged)
				live := subscribe(t, b, &quarryv1.SubscribeRequest{After: logBase})
				b.appendMegabyte()
				time.Sleep(longestRound)
				require.Equal(t, 1<<10, live.changes())

				time.Sleep(time.Second)
				behind := subscribe(t, b, &quarryv1.SubscribeRequest{After: logBase})
				time.Sleep(2 * longestRest)
				require.Less(t, behind.changes(), 1<<10)
				for range 10 {
					b.relayOver(flowing)
				}
				time.Sleep(longestRest)
				require.Equal(t, 1<<10, behind.changes())
			})
		})
	}
}
