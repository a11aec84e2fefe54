package storefeed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// attachAll returns the changes that scans of every key give, and the keys that they leave for later.
func attachAll(t *testing.T, store *Store) (changes []byte, waiting []string) {
	for answer := new(storewire.Answer); answer.Covered == 0; {
		answer = attach(t, store, region.Range{Start: answer.Next})
		for _, part := range answer.Parts {
			if changes = append(changes, part.Changes...); part.Outcome != storewire.Complete {
				waiting = append(waiting, string(part.Keys.Start))
			}
		}
	}
	return changes, waiting
}

func TestAScanHasNothingOfAWriteThatWasAdoptedOpen(t *testing.T) {
	first, old, open, last := changeOf("a", 6), changeOf("k", 5), changeOf("k", 7), changeOf("z", 8)
	stamped := func(storage Storage) *Store {
		store := New(1, storage)
		require.NoError(t, store.Adopt(Handover{}))
		require.NoError(t, store.Begin(1, open.Key))
		require.NoError(t, store.Stamp(1, open.Key, open.Timestamp))
		return store
	}
	for name, handOver := range map[string]func(Storage) (*Store, Handover){
		"moved": func(s Storage) (*Store, Handover) { return New(2, s), stamped(s).Release(region.Range{}) },
		"split": func(s Storage) (*Store, Handover) {
			store := stamped(s)
			return store, store.Release(keysOf("f", ""))
		},
		"recovered with its timestamp": func(s Storage) (*Store, Handover) {
			return New(1, s), Handover{Open: []OpenWrite{{Txn: 1, Key: open.Key, After: 6}}}
		},
		"recovered without": func(s Storage) (*Store, Handover) {
			return New(1, s), Handover{Open: []OpenWrite{{Txn: 1, Key: open.Key}}}
		},
	} {
		for _, end := range []string{"stamped", "committed", "aborted", "aborted during a scan"} {
			t.Run(name+" and "+end, func(t *testing.T) {
				storage := &shown{changes: []region.Change{first, old, open, last}}
				store, handover := handOver(storage)
				require.NoError(t, store.Adopt(handover))
				want := []region.Change{first, old, last}
				abort := func(region.Change) {
					storage.changes = want
					store.Abort(1, open.Key)
				}
				if end == "aborted during a scan" {
					storage.before = abort
				}
				changes, waiting := attachAll(t, store)
				require.Equal(t, encoded(first, last), changes)
				require.Equal(t, []string{"k"}, waiting)

				switch end {
				case "stamped":
					require.NoError(t, store.Stamp(1, open.Key, open.Timestamp))
					if handover.Open[0].After == 0 {
						changes, waiting = attachAll(t, store)
						require.Equal(t, encoded(first, last), changes, "the older change may be the write's own")
						require.Equal(t, []string{"k"}, waiting)
						abort(open)
					}
				case "committed":
					require.NoError(t, store.Commit(1, open))
					want = storage.changes
				default:
					abort(open)
				}
				changes, waiting = attachAll(t, store)
				require.Equal(t, encoded(want...), changes)
				require.Empty(t, waiting)
			})
		}
	}
}

func TestACommittedChangeIsNotTakenForThatOfAnAdoptedWrite(t *testing.T) {
	committed := changeOf("k", 7)
	store := New(1, &shown{changes: []region.Change{committed}})
	require.NoError(t, store.Adopt(Handover{}))
	require.NoError(t, store.Begin(1, committed.Key))
	require.NoError(t, store.Stamp(1, committed.Key, committed.Timestamp))
	require.NoError(t, store.Begin(2, committed.Key))
	require.NoError(t, store.Commit(1, committed))
	require.NoError(t, store.Adopt(store.Release(region.Range{})))
	changes, waiting := attachAll(t, store)
	require.True(t, len(changes) > 0 || len(waiting) > 0, "the key was attached without its change")

	require.NoError(t, store.Stamp(2, committed.Key, 9))
	changes, _ = attachAll(t, store)
	require.Equal(t, encoded(committed), changes)
}

func TestAScanHasNothingOfAnEarlierStamp(t *testing.T) {
	first := changeOf("k", 7)
	for name, again := range map[string]func(*Store) error{
		"stamped":   func(s *Store) error { return s.Stamp(1, first.Key, 9) },
		"committed": func(s *Store) error { return s.Commit(1, changeOf("k", 9)) },
	} {
		storage := &shown{changes: []region.Change{first}}
		store := New(1, storage)
		storage.before = func(region.Change) { require.NoError(t, again(store)) }
		require.NoError(t, store.Adopt(Handover{}))
		require.NoError(t, store.Begin(1, first.Key))
		require.NoError(t, store.Stamp(1, first.Key, first.Timestamp))
		changes, _ := attachAll(t, store)
		require.Empty(t, changes, name)
	}
}

func TestManyWritesInDoubtHoldUpOnlyTheirOwnKeys(t *testing.T) {
	var handover Handover
	var committed []region.Change
	storage := new(shown)
	for i := range 2 * storewire.MaxRanges {
		change := changeOf(fmt.Sprintf("key%05d", i), 7)
		if storage.changes = append(storage.changes, change); i%2 == 0 {
			handover.Open = append(handover.Open, OpenWrite{Txn: 1, Key: change.Key})
		} else {
			committed = append(committed, change)
		}
	}
	store := New(1, storage)
	require.NoError(t, store.Adopt(handover))
	changes, waiting := attachAll(t, store)
	require.Len(t, waiting, len(handover.Open))
	require.Equal(t, encoded(committed...), changes)
}

func TestASlowPartBeginsAfterTheKeysInDoubtThatWereAnswered(t *testing.T) {
	storage := &shown{changes: []region.Change{changeOf("a", 7), changeOf("b", 7), changeOf("c", 7)}}
	c := &scan{store: New(1, storage), request: &storewire.Scan{Ranges: []storewire.Asked{{Purpose: storewire.Attach}}, MaxBytes: 1 << 20}}
	require.NoError(t, c.store.Adopt(Handover{Range: keysOf("", "z"), Open: []OpenWrite{{Key: []byte("a")}}}))
	var answer *storewire.Answer
	storage.before = func(change region.Change) {
		for string(change.Key) == "c" && answer == nil {
			answer, _ = c.skipSlowPart()
		}
	}
	_, err := c.run(t.Context(), func() bool { return false })
	require.NoError(t, err)
	require.NoError(t, new(storewire.Answer).Decode(storewire.AppendAnswer(nil, answer), c.request))
}

// A store that has yet to hear of a takeover may share its Storage with the heir, which commits the open write and then another.
func TestAScanGivesNoChangeAfterOneThatItLeavesOut(t *testing.T) {
	old, open, heirs, last := changeOf("k", 5), changeOf("k", 7), changeOf("k", 9), changeOf("z", 8)
	store := New(1, &shown{changes: []region.Change{old, open, heirs, last}})
	require.NoError(t, store.Adopt(Handover{}))
	require.NoError(t, store.Begin(1, open.Key))
	require.NoError(t, store.Stamp(1, open.Key, open.Timestamp))
	changes, waiting := attachAll(t, store)
	require.Equal(t, encoded(last), changes)
	require.Equal(t, []string{"k"}, waiting)
}
