package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestAFullQueueRefusesReportsButNotTimestamps(t *testing.T) {
	p := &proposals{metrics: new(metrics), wake: func() {}, version: func() state.Version { return state.Newest }}
	var futures []*future
	for p.admit(state.Reports, 1) == nil {
		require.Less(t, len(futures), 100)
		futures = append(futures, newFuture())
		p.submit(state.Reports, make([]byte, 1<<20), futures[len(futures)-1], 0)
	}
	require.Len(t, futures, reportQueueBytes>>20)
	require.ErrorIs(t, p.admit(state.Reports, 1), refusal.Overloaded)
	require.NoError(t, p.admit(state.AllocateTimestamps, 1))

	for data, waiter := p.Next(); data != nil; data, waiter = p.Next() {
		p.Lost(waiter, refusal.Unavailable.Because("deposed"))
	}
	for _, f := range futures {
		_, err := f.wait(t.Context())
		require.ErrorIs(t, err, refusal.Unavailable)
	}
	require.NoError(t, p.admit(state.Reports, 1))
}

func TestTheLongestBatchSharesNeitherItsEntryNorItsRoom(t *testing.T) {
	p := &proposals{metrics: new(metrics), wake: func() {}, version: func() state.Version { return 1 }}
	lengths := []int{60 << 10, wire.MaxBatchBytes, 10, wire.MaxBatchBytes, 10}
	for _, length := range lengths {
		require.NoError(t, p.admit(state.Reports, length))
		p.submit(state.Reports, make([]byte, length), newFuture(), 0)
	}
	require.ErrorIs(t, p.admit(state.Reports, wire.MaxBatchBytes), refusal.Overloaded)
	for _, length := range lengths {
		entry, _ := p.Next()
		require.Greater(t, len(entry), length)
		require.LessOrEqual(t, len(entry), consensus.MaxEntryBytes)
	}
}
