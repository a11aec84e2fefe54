package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

// A held reader passes the changes of an import that began after it. If its keys then come to be served
// by that import, it reads history as far as the gate, and must find the rest in the log.
func TestACursorThatPassedGatedChangesGetsThemOnceItIsBehindThatGate(t *testing.T) {
	const held, gate, committed = 10, 20, 30
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 20, DiskBytes: 1 << 20})
	defer log.Close()
	cursor := log.Open(region.Range{}, held)
	change := feedwire.AppendChange(nil, &region.Change{Key: key(1), Timestamp: committed})
	log.AppendEncoded(change, gate)
	log.Seal()
	read := func(after region.Timestamp) ([]byte, Progress) {
		out := Batch{Changes: make([]byte, 0, 1<<10)}
		progress := cursor.Read(&out, after)
		return out.Changes, progress
	}

	got, _ := read(held)
	require.Empty(t, got)
	cursor.Require(gate, held)
	_, progress := read(held)
	require.EqualValues(t, gate, progress.Base)
	got, _ = read(gate)
	require.Equal(t, change, got)
}

// Having passed a key's first gated change, a reader must not be given the second because its own import has advanced.
func TestACursorThatRequiresNoGateGetsNoGatedChangeHoweverFarItHasCome(t *testing.T) {
	const held, gate = 10, 20
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 20, DiskBytes: 1 << 20})
	defer log.Close()
	cursor := log.Open(region.Range{}, held)
	out := Batch{Changes: make([]byte, 0, 1<<10)}
	add := func(committed, gate, after region.Timestamp) []byte {
		change := feedwire.AppendChange(nil, &region.Change{Key: key(1), Timestamp: committed})
		log.AppendEncoded(change, gate)
		log.Seal()
		cursor.Read(&out, after)
		return change
	}
	add(30, gate, held)
	add(40, gate, gate)
	require.Equal(t, append(add(30, 0, gate), add(40, 0, gate)...), out.Changes)
}
