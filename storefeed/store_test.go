package storefeed

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

func keysOf(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

func TestBrokenObligationsAreRefused(t *testing.T) {
	store, key := New(1, nil), []byte("c")
	require.NoError(t, store.Adopt(Handover{Range: keysOf("b", "d"), Promised: 100}))

	require.ErrorIs(t, store.Adopt(Handover{Range: keysOf("a", "c")}), ErrOwned)
	require.ErrorContains(t, store.Adopt(Handover{Range: keysOf("z", "y")}), "reversed")
	require.ErrorContains(t, store.Adopt(Handover{Range: keysOf("x", "y"), Open: []OpenWrite{{Key: key}}}), "outside")
	require.ErrorIs(t, store.Begin(1, []byte("d")), ErrNotOwned)
	require.ErrorContains(t, store.Begin(1, make([]byte, region.MaxKeyBytes+1)), "limit")
	require.ErrorIs(t, store.Stamp(1, key, 101), ErrNotOpen)

	require.NoError(t, store.Begin(1, key))
	require.ErrorIs(t, store.Stamp(1, key, 100), ErrPromised)
	require.NoError(t, store.Stamp(1, key, 105))
	require.ErrorIs(t, store.Commit(1, region.Change{Key: key, Timestamp: 104}), ErrPromised)
	require.ErrorContains(t, store.Commit(1, region.Change{Key: key, Timestamp: 105, Value: make([]byte, region.MaxValueBytes+1)}), "limit")
	require.NoError(t, store.Commit(1, region.Change{Key: key, Timestamp: 105}))
	require.ErrorIs(t, store.Commit(1, region.Change{Key: key, Timestamp: 105}), ErrNotOpen)
}

func TestReleaseHandsOverOpenWritesAndPromises(t *testing.T) {
	store := New(1, nil)
	require.NoError(t, store.Adopt(Handover{}))
	store.Tick(50)
	for txn, key := range []string{"a", "m", "n"} {
		require.NoError(t, store.Begin(uint64(txn), []byte(key)))
	}
	require.NoError(t, store.Stamp(2, []byte("n"), 60))
	store.Tick(70)
	store.Tick(65)

	require.Empty(t, store.Release(keysOf("z", "a")).Open)
	want := Handover{Range: keysOf("m", "p"), Promised: 70, Open: []OpenWrite{{1, []byte("m"), 50}, {2, []byte("n"), 59}}}
	require.Equal(t, want, store.Release(keysOf("m", "p")))

	_, owned := store.Resolved(keysOf("a", "n"))
	require.False(t, owned)
	held, _ := store.Resolved(keysOf("a", "b"))
	quiet, _ := store.Resolved(keysOf("b", "m"))
	require.Equal(t, []region.Timestamp{50, 70}, []region.Timestamp{held, quiet})
}

// FuzzRequests feeds a session any bytes. Whatever it answers must be well formed.
func FuzzRequests(f *testing.F) {
	for _, op := range []wire.Op{storewire.List, storewire.Attach, storewire.History, storewire.Contents, storewire.Ping} {
		follow := storewire.Append(nil, &storewire.Message{Op: storewire.Follow})
		f.Add(storewire.Append(follow, &storewire.Message{Op: op, Keys: keysOf("a", "c"), Timestamp: 30}))
	}
	f.Fuzz(func(t *testing.T, requests []byte) {
		s := newScene(t)
		s.put(leftKey)
		s.tick()
		l := s.feed.links[0]
		frames, _ := wire.NewFrameReader(bytes.NewReader(requests)).Next()
		for _, frame := range frames {
			var request storewire.Message
			if request.Decode(frame) != nil || l.session.handle(&request) != nil {
				break
			}
		}
		require.NoError(t, l.session.flush())
	})
}
