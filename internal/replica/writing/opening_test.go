package writing

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/state"
)

func TestAnOpeningAllowsForTheLostLeadersClock(t *testing.T) {
	machine := state.New(slog.New(slog.DiscardHandler))
	defer machine.Map.Close()
	s, ahead := New(machine), time.Now().Add(time.Hour)
	entry := state.AppendCommand(nil, state.AllocateIDs, []byte{1})
	state.Stamp(entry, state.Newest, ahead.UnixMilli())
	require.NoError(t, s.Apply(1, entry, nil))
	require.NoError(t, s.Apply(2, s.Opening(7), nil))
	require.True(t, machine.Issued().Timestamp.Time().After(ahead))
}
