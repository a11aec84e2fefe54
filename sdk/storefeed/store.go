package storefeed

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// TickInterval is how often a node should call Tick. Resolved timestamps trail by up to this much.
const TickInterval = 100 * time.Millisecond

// The ways in which a call can break the node's obligations. It then changes nothing.
var (
	// ErrNotOwned means that the key is in no range that the store has adopted.
	ErrNotOwned = errors.New("the store does not own the key")
	// ErrOwned means that the store already owns some key of the range.
	ErrOwned = errors.New("the store already owns part of the range")
	// ErrNotOpen means that the write was never begun, is finished, or has left with its range.
	ErrNotOpen = errors.New("the write is not open on this store")
	// ErrPromised means that the key was already resolved past the timestamp, or could have been.
	ErrPromised = errors.New("the timestamp is too old: take it after Begin")
)

// maxYoung is how many open writes feed servers may know nothing of. It bounds the work of a tick.
const maxYoung = 1024

// busyYoung is how many young writes a tick may pass, before it would rather stop short of them. Announcing a
// write costs feed servers more than its change does. See journal/capture/ingest.md.
const busyYoung = 16

// Store is the feed state of one store.
type Store struct {
	id                     uint64
	storage                Storage
	attachTurns, readTurns *turns

	mu    sync.Mutex
	owned *keymap.Map[tenure]
	sweep sweep
	// Each open write has the latest timestamp that it is known to commit after. It is young until a
	// tick passes it, so most writes cost feed servers nothing, and is held from then on.
	young youngWrites
	held  holdtree.Tree
	// saving has the transaction of each held write that has been stamped.
	saving map[changeName]uint64
	// doubted has those held writes whose timestamp in Storage is not known.
	doubted holdtree.Tree
	// queued has the keys of which a feed server may know only the earliest hold.
	queued holdtree.Tree
	// tick is the latest timestamp promised here, and confirmed the latest given to Tick. floor is the highest
	// confirmed here or by an earlier owner of any range.
	tick, confirmed, floor region.Timestamp
	// commits counts those since the last Tick.
	commits int
	// stamped is just below the latest commit timestamp seen. A write that begins later is given a
	// later one, so on a busy store a tick that passes it holds its key here, not a whole tick back.
	stamped  region.Timestamp
	stream   stream
	unmapped unmapped
	scans    []*scan
	closed   bool
}

// New returns the feed state of store id, which owns nothing yet. Add it to a Server.
func New(id uint64, storage Storage) *Store {
	return &Store{
		id: id, storage: storage, attachTurns: newTurns(), readTurns: newTurns(),
		owned: keymap.New(notOwned, nil), saving: map[changeName]uint64{},
		stream: stream{head: storewire.Cursor{Run: rand.Uint64() | 1}, chunks: make([]chunk, 1)},
	}
}

// Begin opens a write to key. txn tells apart the writes that are open on one key, and names the
// transaction to operators. Beginning an open write again does nothing.
func (s *Store) Begin(txn uint64, key []byte) error {
	if err := region.ValidateKey(key); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owned.At(key) == notOwned {
		return ErrNotOwned
	}
	if _, _, open := s.find(txn, key); open {
		return nil
	}
	if after := max(s.floor, s.stamped); len(s.young.writes) < maxYoung {
		s.young.add(txn, key, after)
	} else {
		s.hold(holdtree.Hold{Key: string(key), Txn: txn, After: after})
	}
	return nil
}

// Stamp gives an open write its commit timestamp, which lets key resolve to just below it. If
// Stamp fails, the write must not be saved. A write that may have had another timestamp holds its key
// where it was until it is finished, since Storage may show it at an earlier timestamp until then.
func (s *Store) Stamp(txn uint64, key []byte, commit region.Timestamp) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	after, young, err := s.mayCommit(txn, key, commit)
	if err != nil {
		return err
	}
	s.stamped = max(s.stamped, commit-1)
	switch {
	case commit != after+1 && s.mayBeShown(txn, key, after, young):
		s.keepInDoubt(holdtree.Hold{Key: string(key), Txn: txn, After: after}, young)
	case young >= 0:
		w := &s.young.writes[young]
		w.after, w.stamped = commit-1, true
	default:
		name := string(key)
		s.endDoubt(txn, key)
		s.saving[changeName{name, commit}] = txn
		s.hold(holdtree.Hold{Key: name, Txn: txn, After: commit - 1})
	}
	s.completeTick(after)
	return nil
}

// Commit publishes a durable change, and closes the write that made it.
func (s *Store) Commit(txn uint64, change region.Change) error {
	if len(change.Value) > region.MaxValueBytes {
		return fmt.Errorf("a value of %d bytes is past the limit of %d", len(change.Value), region.MaxValueBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	after, young, err := s.mayCommit(txn, change.Key, change.Timestamp)
	if err != nil {
		return err
	}
	s.stream.publish(&storewire.Event{Kind: storewire.Commit, Change: change})
	for _, c := range s.scans {
		c.sieve.noteCommit(&change)
	}
	if stamped := s.forget(txn, change.Key, after, young); stamped && change.Timestamp != after+1 {
		s.withdraw(change.Key, after+1)
	}
	s.commits++
	s.completeTick(after)
	return nil
}

// Abort closes a write that will never commit, if it is open. Storage must no longer show its change.
func (s *Store) Abort(txn uint64, key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	after, young, open := s.find(txn, key)
	if !open {
		return
	}
	if stamped := s.forget(txn, key, after, young); stamped {
		s.withdraw(key, after+1)
	}
	s.completeTick(after)
}

// Tick promises that no key of the store will be committed at or before now, except by the writes
// that are open. now must have been taken before the store's ownership was confirmed. The cost is
// bounded, however many regions and open writes there are. A busy store at first promises feed servers only
// as far as the oldest write begun since the last call, and the rest once those writes are finished.
func (s *Store) Tick(now region.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now <= s.confirmed {
		return
	}
	s.tick = s.promisable(now)
	s.confirmed, s.floor, s.commits = now, max(s.floor, now), 0
	for _, passed := range s.takeYoung(func(_ []byte, after region.Timestamp) bool { return after < s.tick }) {
		s.hold(passed)
	}
	s.stream.tick(s.tick)
	s.joinOldNeighbours()
}

// completeTick promises all that the last Tick was given, if that stopped short and no young write is in the way any longer.
// One that was open since gone has just been stamped or finished.
func (s *Store) completeTick(gone region.Timestamp) {
	if s.tick == s.confirmed || gone >= s.confirmed || s.young.anyBefore(s.confirmed) {
		return
	}
	s.tick = s.confirmed
	s.stream.publish(tickEvent(s.tick))
}

func (s *Store) promisable(now region.Timestamp) region.Timestamp {
	passed, oldest := 0, now
	for i := range s.young.writes {
		if after := s.young.writes[i].after; s.confirmed <= after && after < now {
			passed, oldest = passed+1, min(oldest, after)
		}
	}
	// A large transaction is not waited for, since the store does not finish so many writes in a tick or two.
	if busyYoung < passed && passed <= 2*s.commits {
		return oldest
	}
	return now
}

// Resolved returns a timestamp at or before which nothing more will be committed to keys, such as
// those of one region. It returns false unless the store owns all of them.
func (s *Store) Resolved(keys region.Range) (region.Timestamp, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if owned, some := s.firstOwned(keys); !some || !owned.Equal(keys) {
		return 0, false
	}
	return s.resolved(keys), true
}

// Close disconnects the feed servers and refuses new ones, as when the store stops.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, f := range s.stream.followers {
		f.urgent.Raise()
	}
}

func (s *Store) resolved(keys region.Range) region.Timestamp {
	return min(s.tick, s.held.Lowest(keys))
}

// firstOwned returns the first stretch of keys that the store owns.
func (s *Store) firstOwned(keys region.Range) (region.Range, bool) {
	for owned := range s.ownedIn(keys, false, false) {
		return owned, true
	}
	return region.Range{}, false
}

// find also returns the write's place among the young ones, or -1 if it is held.
func (s *Store) find(txn uint64, key []byte) (after region.Timestamp, young int, open bool) {
	if young = s.young.index(txn, key); young >= 0 {
		return s.young.writes[young].after, young, true
	}
	after, open = s.held.Get(key, txn)
	return after, young, open
}

// mayCommit checks that a write is open and may commit at the timestamp, and returns what find does.
func (s *Store) mayCommit(txn uint64, key []byte, commit region.Timestamp) (after region.Timestamp, young int, err error) {
	switch after, young, open := s.find(txn, key); {
	case !open:
		return 0, 0, ErrNotOpen
	case commit <= after:
		return 0, 0, ErrPromised
	default:
		return after, young, nil
	}
}

// takeYoung removes some young writes, to be held. They come in a fixed order, so that the same calls give the
// same stream.
func (s *Store) takeYoung(wanted func(key []byte, after region.Timestamp) bool) (taken []holdtree.Hold) {
	for i := len(s.young.writes) - 1; i >= 0; i-- {
		if w := &s.young.writes[i]; wanted(w.key(), w.after) {
			hold := holdtree.Hold{Key: string(w.key()), Txn: w.txn, After: w.after}
			if taken = append(taken, hold); w.stamped {
				s.saving[changeName{hold.Key, w.after + 1}] = w.txn
			}
			s.young.remove(i)
		}
	}
	slices.SortFunc(taken, func(a, b holdtree.Hold) int { return cmp.Or(cmp.Compare(a.Txn, b.Txn), cmp.Compare(a.Key, b.Key)) })
	return taken
}

// hold records an open write, and tells the feed servers.
func (s *Store) hold(write holdtree.Hold) {
	s.held.Set(write)
	s.announceNext(write.Key)
	s.announce(write)
}

func (s *Store) announce(write holdtree.Hold) {
	s.stream.publish(&storewire.Event{Kind: storewire.Hold, Txn: write.Txn, Change: region.Change{Key: []byte(write.Key), Timestamp: write.After}})
}

// forget closes a write, given what find returned, and says whether it had been stamped.
func (s *Store) forget(txn uint64, key []byte, after region.Timestamp, young int) (stamped bool) {
	if young >= 0 {
		stamped = s.young.writes[young].stamped
		s.young.remove(young)
		return stamped
	}
	s.held.Delete(key, txn)
	s.announceNext(string(key))
	s.endDoubt(txn, key)
	s.stream.publish(&storewire.Event{Kind: storewire.Unhold, Txn: txn, Change: region.Change{Key: key}})
	return s.unstamp(txn, string(key), after)
}
