package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestOnlyARestoredClustersWatchesStartAfreshAtVersion8(t *testing.T) {
	for _, past := range []string{"none", "restore", "forced recovery"} {
		l := newLogAt(t, Version7)
		l.serve(time.Second)
		goesOn := func(after uint64) (kept bool) {
			l.Map.Read(func(r *regionmap.Reader) { _, _, kept = r.Changes(after, 1) })
			return kept
		}
		switch past {
		case "restore":
			l.feeds.NoteLoss(counters.TimestampAt(l.now))
		case "forced recovery":
			l.counters.Recovery = 1
		}
		before := l.Map.Position()
		l.serve(time.Second)
		require.True(t, goesOn(before), past)

		before, l.version = l.Map.Position(), Version8
		l.serve(time.Second)
		require.Equal(t, past == "none", goesOn(before), past)
		l.serve(time.Second)
		require.True(t, goesOn(before+1), past)
	}
}
