package state

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClusterIsBlankUntilItsFirstCommandOfAnyVersion(t *testing.T) {
	m := New(slog.New(slog.DiscardHandler))
	defer m.Map.Close()
	require.True(t, m.Blank())
	for version := Version1; version <= Newest; version++ {
		require.False(t, newLogAt(t, version).Blank(), "version %d", version)
	}
}
