package storefeed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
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

// Store is the feed state of one store.
type Store struct {
	id      uint64
	storage Storage

	mu    sync.Mutex
	owned *keymap.Map[bool]
	open  map[writeName]openWrite
	// tick is the latest timestamp promised here, and floor the highest promised here or by an
	// earlier owner of any range.
	tick, floor region.Timestamp
	// stamped is just below the latest commit timestamp seen. A write that begins later is given a
	// later one, so on a busy store a tick that passes it holds its key here, not a whole tick back.
	stamped  region.Timestamp
	lastHold uint64
	sessions []*session
	closed   bool
	encoded  []byte
}

type writeName struct {
	txn uint64
	key string
}

type openWrite struct {
	// after is the latest timestamp that the write is known to commit after.
	after region.Timestamp
	// hold is the ID under which feed servers know of the write. It stays 0 unless a tick passes
	// the write, so most writes cost them nothing.
	hold uint64
}

// New returns the feed state of store id, which owns nothing yet. Add it to a Server.
func New(id uint64, storage Storage) *Store {
	return &Store{id: id, storage: storage, owned: keymap.New(false, nil), open: map[writeName]openWrite{}}
}

// Begin opens a write to key. txn tells apart the writes that are open on one key, and names the
// transaction to operators. Beginning an open write again does nothing.
func (s *Store) Begin(txn uint64, key []byte) error {
	if err := region.ValidateKey(key); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.owned.At(key) {
		return ErrNotOwned
	}
	if _, open := s.open[writeName{txn, string(key)}]; !open {
		s.open[writeName{txn, string(key)}] = openWrite{after: max(s.floor, s.stamped)}
	}
	return nil
}

// Stamp gives an open write its commit timestamp, which lets key resolve to just below it. If
// Stamp fails, the write must not be saved.
func (s *Store) Stamp(txn uint64, key []byte, commit region.Timestamp) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	write, err := s.writeAt(txn, key, commit)
	if err != nil {
		return err
	}
	write.after, s.stamped = commit-1, max(s.stamped, commit-1)
	s.keep(writeName{txn, string(key)}, write)
	return nil
}

// Commit publishes a durable change, and closes the write that made it.
func (s *Store) Commit(txn uint64, change region.Change) error {
	if len(change.Value) > region.MaxValueBytes {
		return fmt.Errorf("a value of %d bytes is past the limit of %d", len(change.Value), region.MaxValueBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.writeAt(txn, change.Key, change.Timestamp); err != nil {
		return err
	}
	s.publish(&storewire.Message{Op: storewire.Commit, Change: change})
	s.forget(txn, change.Key)
	return nil
}

// Abort closes a write that will never commit, if it is open.
func (s *Store) Abort(txn uint64, key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(txn, key)
}

// Tick promises that no key of the store will be committed at or before now, except by the writes
// that are open. now must have been taken before the store's ownership was confirmed. The cost is
// that of the open writes, however many regions there are.
func (s *Store) Tick(now region.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now <= s.tick {
		return
	}
	s.tick, s.floor = now, max(s.floor, now)
	for _, name := range s.openWhere(func(write openWrite) bool { return write.hold == 0 }) {
		s.keep(name, s.open[name])
	}
	s.publish(&storewire.Message{Op: storewire.Tick, Timestamp: now})
}

// openWhere lists some open writes in a fixed order, so that the same calls give the same stream.
func (s *Store) openWhere(wanted func(openWrite) bool) (names []writeName) {
	for name, write := range s.open {
		if wanted(write) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b writeName) int { return cmp.Or(cmp.Compare(a.txn, b.txn), cmp.Compare(a.key, b.key)) })
	return names
}

// Resolved returns a timestamp at or before which nothing more will be committed to keys, such as
// those of one region. It returns false unless the store owns all of them.
func (s *Store) Resolved(keys region.Range) (region.Timestamp, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.resolved(keys)
}

// Close disconnects the feed servers and refuses new ones, as when the store stops.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, session := range s.sessions {
		session.fail(errClosed)
	}
}

func (s *Store) resolved(keys region.Range) (region.Timestamp, bool) {
	if owned, some := s.firstOwned(keys); !some || !owned.Equal(keys) {
		return 0, false
	}
	resolved := s.tick
	for name, write := range s.open {
		if write.after < resolved && keys.Contains([]byte(name.key)) {
			resolved = write.after
		}
	}
	return resolved, true
}

// firstOwned returns the first stretch of keys that the store owns.
func (s *Store) firstOwned(keys region.Range) (region.Range, bool) {
	for piece, owned := range s.owned.Pieces(keys) {
		if owned {
			return piece, true
		}
	}
	return region.Range{}, false
}

// writeAt returns an open write that may commit at the timestamp.
func (s *Store) writeAt(txn uint64, key []byte, commit region.Timestamp) (openWrite, error) {
	switch write, open := s.open[writeName{txn, string(key)}]; {
	case !open:
		return write, ErrNotOpen
	case commit <= write.after:
		return write, ErrPromised
	default:
		return write, nil
	}
}

// keep records an open write, and tells the feed servers if they know of it or need to.
func (s *Store) keep(name writeName, write openWrite) {
	if write.hold == 0 && write.after < s.tick {
		s.lastHold++
		write.hold = s.lastHold
	}
	s.open[name] = write
	if write.hold != 0 {
		s.publish(holdMessage(name, write))
	}
}

func holdMessage(name writeName, write openWrite) *storewire.Message {
	return &storewire.Message{
		Op: storewire.Hold, ID: write.hold, Txn: name.txn, After: write.after, Change: region.Change{Key: []byte(name.key)},
	}
}

func (s *Store) forget(txn uint64, key []byte) {
	name := writeName{txn, string(key)}
	if hold := s.open[name].hold; hold != 0 {
		s.publish(&storewire.Message{Op: storewire.Unhold, ID: hold})
	}
	delete(s.open, name)
}

// publish queues a live event for every feed server that follows the store.
func (s *Store) publish(event *storewire.Message) {
	s.encoded = wire.Recycle(s.encoded)
	for _, session := range s.sessions {
		if !session.following {
			continue
		}
		if len(s.encoded) == 0 {
			s.encoded = storewire.Append(s.encoded, event)
		}
		// Resolved timestamps wait for each tick, and for each range that has moved.
		session.queue(s.encoded, event.Op == storewire.Tick || event.Op == storewire.Offer)
	}
}
