package storefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// shown is a Storage that shows its changes whether or not they are committed.
type shown struct {
	Storage
	changes []region.Change
	// lost, if set, has no history. before, if set, is called before each change is yielded.
	lost   *region.Range
	before func(region.Change)
}

func (s *shown) History(keys region.Range, _, _ region.Timestamp, yield func(region.Change) error) error {
	for _, change := range s.changes {
		if s.before != nil {
			s.before(change)
		}
		if !keys.Contains(change.Key) {
			continue
		}
		if err := yield(change); err != nil {
			return err
		}
	}
	if s.lost != nil && s.lost.Overlaps(keys) {
		return ExpiredError{Keys: *s.lost}
	}
	return nil
}

func changeOf(key string, commit region.Timestamp) region.Change {
	return region.Change{Key: []byte(key), Timestamp: commit}
}

func encoded(changes ...region.Change) (all []byte) {
	for i := range changes {
		all = feedwire.AppendChange(all, &changes[i])
	}
	return all
}

func attach(t *testing.T, store *Store, keys region.Range) *storewire.Answer {
	request := &storewire.Scan{Ranges: []storewire.Asked{{Keys: keys, Purpose: storewire.Attach}}, MaxBytes: 1 << 20}
	answer, err := (&scan{store: store, request: request}).run(t.Context(), func() bool { return false })
	require.NoError(t, err)
	return answer
}

func TestAScanHasNothingOfAnOpenWrite(t *testing.T) {
	old, open, later, other := changeOf("a", 5), changeOf("a", 7), changeOf("a", 9), changeOf("b", 7)
	for name, c := range map[string]struct {
		// then follows the stamping of open, and meanwhile comes before the change at a timestamp is yielded.
		then      func(*Store)
		meanwhile map[region.Timestamp]func(*Store)
		want      []region.Change
		// waits says that the key is left out, and that want comes only once the write has aborted.
		waits bool
	}{
		"it is open": {waits: true, want: []region.Change{old, later, other}},
		"so is the next": {want: []region.Change{old, other}, then: func(s *Store) {
			require.NoError(t, s.Begin(2, later.Key))
			require.NoError(t, s.Stamp(2, later.Key, later.Timestamp))
		}},
		"a tick has passed it": {waits: true, want: []region.Change{old, later, other}, then: func(s *Store) { s.Tick(8) }},
		"a tick has passed it, and it has committed": {want: []region.Change{old, open, later, other}, then: func(s *Store) {
			s.Tick(8)
			require.NoError(t, s.Commit(1, open))
		}},
		"another write to its key aborts": {waits: true, want: []region.Change{old, later, other}, then: func(s *Store) {
			require.NoError(t, s.Begin(2, open.Key))
			s.Abort(2, open.Key)
		}},
		"it commits, and so does the next, once it has been read": {want: []region.Change{old, other}, meanwhile: map[region.Timestamp]func(*Store){
			9: func(s *Store) { require.NoError(t, s.Commit(1, open)) },
		}},
		"it aborts during the scan": {want: []region.Change{old, later, other}, meanwhile: map[region.Timestamp]func(*Store){
			5: func(s *Store) { s.Abort(1, open.Key) },
		}},
		"it has committed, and the next has begun": {want: []region.Change{old, open, later, other}, then: func(s *Store) {
			require.NoError(t, s.Commit(1, open))
			require.NoError(t, s.Begin(2, open.Key))
		}},
		"it was finished elsewhere": {want: []region.Change{old, open, later, other}, then: func(s *Store) {
			s.Release(region.Range{})
			require.NoError(t, s.Adopt(Handover{}))
		}},
	} {
		storage := &shown{changes: []region.Change{old, open, later, other}}
		store := New(1, storage)
		storage.before = func(change region.Change) {
			if do := c.meanwhile[change.Timestamp]; do != nil {
				do(store)
			}
		}
		require.NoError(t, store.Adopt(Handover{}))
		require.NoError(t, store.Begin(1, open.Key))
		require.NoError(t, store.Stamp(1, open.Key, open.Timestamp))
		if c.then != nil {
			c.then(store)
		}
		if c.waits {
			changes, waiting := attachAll(t, store)
			require.Equal(t, encoded(other), changes, name)
			require.Equal(t, []string{"a"}, waiting, name)
			storage.changes = c.want
			store.Abort(1, open.Key)
		}
		require.Equal(t, encoded(c.want...), attach(t, store, region.Range{}).Parts[0].Changes, name)
	}
}

func TestASecondTimestampHidesNoOtherWriteFromAScan(t *testing.T) {
	open, committed, again := changeOf("k", 7), changeOf("k", 9), changeOf("k", 11)
	for name, finish := range map[string]bool{"stamped again": false, "stamped again and committed": true} {
		storage := &shown{changes: []region.Change{open, committed}}
		store := New(1, storage)
		require.NoError(t, store.Adopt(Handover{}))
		for txn, change := range storage.changes {
			require.NoError(t, store.Begin(uint64(txn), change.Key))
			require.NoError(t, store.Stamp(uint64(txn), change.Key, change.Timestamp))
		}
		require.NoError(t, store.Commit(1, committed))
		storage.before = func(next region.Change) {
			if next.Timestamp != committed.Timestamp {
				return
			}
			storage.before = nil
			require.NoError(t, store.Stamp(0, open.Key, again.Timestamp))
			if finish {
				require.NoError(t, store.Commit(0, again))
			}
		}
		changes, waiting := attachAll(t, store)
		require.Empty(t, changes, name)
		require.Equal(t, []string{"k"}, waiting, "%s: the key must not be attached without its committed change", name)
	}
}

func TestAPartThatIsReadAgainKeepsTheChangesBeforeAnOpenWrite(t *testing.T) {
	old, open, lost := changeOf("a", 5), changeOf("a", 7), changeOf("n", 4)
	storage := &shown{changes: []region.Change{old, open, lost}, lost: new(keysOf("m", "p"))}
	store := New(1, storage)
	require.NoError(t, store.Adopt(Handover{}))
	require.NoError(t, store.Begin(1, open.Key))
	require.NoError(t, store.Stamp(1, open.Key, open.Timestamp))
	storage.before = func(next region.Change) {
		if next.Timestamp == lost.Timestamp {
			storage.before = nil
			require.NoError(t, store.Commit(1, open))
		}
	}
	require.Equal(t, encoded(old), attach(t, store, keysOf("a", "m\x00")).Parts[0].Changes)
}

func TestOnlyTheKeysThatLostTheirHistoryExpire(t *testing.T) {
	left, right := changeOf("b", 5), changeOf("x", 6)
	store := New(1, &shown{changes: []region.Change{left, changeOf("n", 4), right}, lost: new(keysOf("m", "p"))})
	require.NoError(t, store.Adopt(Handover{}))
	var parts []storewire.Part
	for answer := (&storewire.Answer{Next: []byte("a")}); answer.Covered == 0; parts = append(parts, answer.Parts...) {
		answer = attach(t, store, keysOf(string(answer.Next), "z"))
	}
	require.Equal(t, []storewire.Part{
		{Keys: keysOf("a", "m"), Changes: encoded(left)},
		{Keys: keysOf("m", "p"), Outcome: storewire.Expired},
		{Keys: keysOf("p", "z"), Changes: encoded(right)},
	}, parts)
}
