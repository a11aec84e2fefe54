//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// A healthy region does not wait for a scan of each hung one before it, though each of those has a subscriber.
func TestWF4_WatchedHungRegionsHoldUpNoHealthyOne(t *testing.T) { behindHungRegions(t, true) }

// They have none.
func TestWF4_Control(t *testing.T) { behindHungRegions(t, false) }

func behindHungRegions(t *testing.T, watched bool) {
	const healthy = 100
	f, giver, taker := start(t, 1)
	for i := range byte(healthy + 1) {
		if watched || i == healthy {
			f.Watch(keymap.Point([]byte{i}))
		}
	}
	f.hear(giver, taker)
	f.Advance()
	for i := range byte(healthy + 1) {
		f.adopt(taker, giver.feed.Release(keymap.Point([]byte{i})), 2)
	}
	f.drain(giver)
	f.drain(taker)
	for range 10 {
		for lane := range frontier.Lanes {
			scan := taker.stream.NextScan(lane)
			if scan == nil || lane == frontier.Slow {
				continue
			}
			if scan.Ranges[0].Keys.Start[0] == healthy {
				return
			}
			slow := storewire.Part{Keys: scan.Ranges[0].Keys, Outcome: storewire.Slow}
			taker.stream.Answer(scan, &storewire.Answer{Cursor: taker.stream.Cursor(), Covered: 1, Next: scan.Ranges[1].Keys.Start, Parts: []storewire.Part{slow}})
			require.True(t, taker.stream.ApplyAnswer(lane))
		}
	}
	t.Fatal("the healthy region still waits after ten scans that each hung")
}
