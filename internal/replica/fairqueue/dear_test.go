package fairqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneDearMessageSlowsItsStoreOnlyBriefly(t *testing.T) {
	const cost, messages = 1 << 10, 20_000
	// It sends at half of what one store may.
	gap := 2 * timeAt(storeRate, cost)
	heldBack := func(searchesEvery int) (held int) {
		var q Queue[int]
		now := time.Unix(1, 0)
		s := q.Store(1, now)
		for i := range messages {
			now = now.Add(gap)
			if i%searchesEvery == 0 {
				s.Searched(100*cost, cost, now)
			}
			light := q.Bypass(s, cost, now)
			if !light {
				held++
			}
		}
		return held
	}
	require.Less(t, heldBack(messages), messages/5)
	require.Greater(t, heldBack(10), messages*4/5)
}
