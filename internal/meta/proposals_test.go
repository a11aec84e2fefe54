package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/state"
)

func TestAFullQueueRefusesReportsButNotTimestamps(t *testing.T) {
	p := &proposals{metrics: new(metrics), wake: func() {}, version: func() state.Version { return state.Newest }}
	var futures []*future
	for p.admit(state.Reports) == nil {
		require.Less(t, len(futures), 100)
		futures = append(futures, newFuture())
		p.submit(state.Reports, make([]byte, 1<<20), futures[len(futures)-1], 0)
	}
	require.Len(t, futures, reportQueueBytes>>20)
	require.ErrorIs(t, p.admit(state.Reports), refusal.Overloaded)
	require.NoError(t, p.admit(state.AllocateTimestamps))

	for data, waiter := p.Next(); data != nil; data, waiter = p.Next() {
		p.Lost(waiter, refusal.Unavailable.Because("deposed"))
	}
	for _, f := range futures {
		_, err := f.wait(t.Context())
		require.ErrorIs(t, err, refusal.Unavailable)
	}
	require.NoError(t, p.admit(state.Reports))
}
