package storekit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

const (
	// maxQueued is how many writes may wait for timestamps.
	maxQueued = 1 << 14
	// A region takes no more writes while it has maxAbandonedBytes of some that nobody waits for. Each change counts for changeBytes more than it has.
	maxAbandonedBytes, changeBytes = 32 << 20, 512
)

// ErrUnknown is the error of a write that may or may not have been made.
var ErrUnknown = errors.New("the region has a new leader, and the write may or may not have been made")

// Write is an entry for a region's log. It is plain data, for the store to encode as it likes.
type Write struct {
	// Region and Term are those in which it was stamped.
	Region, Term uint64
	// Changes are to different keys, and share a timestamp.
	Changes []region.Change
}

// Fits says whether a write takes effect, given the term of its entry and the region's keys at that point of the log. If not, every
// peer skips it, and calls Failed with ErrNotLeader: a split got into the log first, or another leader may have promised feeds its timestamp.
func (w Write) Fits(term uint64, keys region.Range) bool {
	return w.Term == term && !slices.ContainsFunc(w.Changes, func(c region.Change) bool { return !keys.Contains(c.Key) })
}

func (w Write) timestamp() region.Timestamp {
	if len(w.Changes) == 0 {
		return 0
	}
	return w.Changes[0].Timestamp
}

// write is a call of Kit.Write.
type write struct {
	Write
	txn  uint64
	done chan error
	// inDoubt says that the store has lost track of it.
	inDoubt bool
	// ended says that the kit has let go of it, and abandoned is what it counts for until then, once its caller has left.
	ended     bool
	abandoned int
}

// answer does nothing if the caller has had its answer.
func (w *write) answer(err error) {
	select {
	case w.done <- err:
	default:
	}
}

// Write commits changes to different keys of one region, and returns their timestamp. It keeps their keys and values, which must not
// change. After any error but ErrNotLeader, client.ErrInvalid or client.ErrOverloaded, the write may have been made.
func (k *Kit) Write(ctx context.Context, changes ...region.Change) (region.Timestamp, error) {
	if err := duty.ValidateWrite(changes); err != nil || len(changes) == 0 {
		return 0, fmt.Errorf("%w: %w", client.ErrInvalid, cmp.Or(err, errors.New("a write needs a change")))
	}
	w := &write{Write: Write{Changes: slices.Clone(changes)}, done: make(chan error, 1)}
	l, err := k.begin(w)
	if err != nil {
		return 0, err
	}
	select {
	case err := <-w.done:
		if err != nil {
			return 0, err
		}
		return w.timestamp(), nil
	case <-ctx.Done():
		k.abandon(l, w)
		return 0, context.Cause(ctx)
	case <-k.process.Life.Done():
		return 0, context.Cause(k.process.Life)
	}
}

// begin opens a write before it has a timestamp, so that no tick can resolve past it.
func (k *Kit) begin(w *write) (*led, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	l := k.serverOf(keymap.Point(w.Changes[0].Key))
	switch {
	case l == nil:
		return nil, cmp.Or(context.Cause(k.process.Life), ErrNotLeader)
	case !w.Fits(0, l.Range):
		return nil, fmt.Errorf("%w: a write's keys must all be in one region, and region %d has only some", client.ErrInvalid, l.ID)
	case k.queued >= maxQueued, k.abandoned[l.ID] >= maxAbandonedBytes:
		return nil, client.ErrOverloaded
	}
	k.txns++
	w.txn, w.Region, w.Term = k.txns, l.ID, l.Term
	for _, c := range w.Changes {
		if err := k.process.Fatal(k.feed.Begin(w.txn, c.Key)); err != nil {
			return nil, err
		}
	}
	l.queue, k.queued = append(l.queue, w), k.queued+1
	if !l.stamping {
		l.stamping = true
		k.spawn(func() { k.propose(l) })
	}
	return l, nil
}

// abandon takes back a write whose caller has left, or counts it if it is too late for that.
func (k *Kit) abandon(l *led, w *write) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.Index(l.queue, w); i >= 0 {
		l.queue, k.queued = slices.Delete(l.queue, i, i+1), k.queued-1
		k.abort(w, context.Canceled)
	}
	if w.ended {
		return
	}
	for _, c := range w.Changes {
		w.abandoned += len(c.Key) + len(c.Value) + changeBytes
	}
	k.abandoned[w.Region] += w.abandoned
}

// end lets go of a write, and gives its caller the outcome.
func (k *Kit) end(w *write, err error) {
	w.ended = true
	k.abandoned[w.Region] -= w.abandoned
	if k.abandoned[w.Region] == 0 {
		delete(k.abandoned, w.Region)
	}
	w.answer(err)
}

// propose takes timestamps for all of a region's writes that wait, until none does. So its log has them in the order of those.
func (k *Kit) propose(l *led) {
	for {
		k.mu.Lock()
		waiting := l.queue
		l.queue, l.stamping = nil, len(waiting) > 0
		k.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		first, err := k.timestamps(k.process.Life, len(waiting))
		for _, w := range k.stamp(waiting, first, err) {
			k.store.Propose(w.Write)
		}
	}
}

// stamp returns the writes whose keys have not been released meanwhile, and refuses the others.
func (k *Kit) stamp(waiting []*write, at region.Timestamp, failed error) (stamped []*write) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.queued -= len(waiting)
	for _, w := range waiting {
		err := failed
		for i := 0; i < len(w.Changes) && err == nil; i++ {
			c := &w.Changes[i]
			if c.Timestamp = at; k.feed.Stamp(w.txn, c.Key, at) != nil {
				err = ErrNotLeader
			}
			k.meter.Write(w.Region, c.Key, len(c.Value))
		}
		if err != nil {
			k.abort(w, err)
			continue
		}
		k.proposed[at], stamped = w, append(stamped, w)
		at++
	}
	return stamped
}

// abort ends a write that can never commit, or whose keys have been released.
func (k *Kit) abort(w *write, err error) {
	for _, c := range w.Changes {
		k.feed.Abort(w.txn, c.Key)
	}
	k.end(w, err)
}

// forgetWrites ends some that were proposed, of regions that are not served.
func (k *Kit) forgetWrites(gone func(*write) bool) {
	for at, w := range k.proposed {
		if gone(w) {
			delete(k.proposed, at)
			k.abort(w, ErrUnknown)
		}
	}
}

func (k *Kit) hasProposed(id uint64) bool {
	for _, w := range k.proposed {
		if w.Region == id {
			return true
		}
	}
	return false
}

// Applied is for every peer to call once Storage shows a write, with the term of its entry. That may be again after a restart.
func (k *Kit) Applied(term uint64, applied Write) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	at := applied.timestamp()
	w, l := k.proposed[at], k.led[applied.Region]
	switch {
	case term != applied.Term:
		return k.broke(ruleApply, "a write of term %d was applied in term %d of region %d, where it does not fit", applied.Term, term, applied.Region)
	case w != nil && !slices.EqualFunc(w.Changes, applied.Changes, sameChange):
		return k.broke(ruleApply, "region %d applied other changes than the %d that were proposed at that timestamp", applied.Region, len(w.Changes))
	case l == nil:
	case term > l.Term:
		// The call of Resign is on its way.
		k.resign(l)
	case term < l.Term:
		return k.broke(ruleLead, "region %d applied a write of term %d after Lead was called for term %d", l.ID, term, l.Term)
	case at <= l.applied:
		return k.broke(ruleApply, "region %d applied a write twice, or out of the order in which they were proposed", l.ID)
	case w == nil:
		return k.broke(ruleApply, "region %d applied a write that did not come from Propose, or that had failed with ErrNotLeader", l.ID)
	default:
		l.applied, l.size.fresh = at, false
	}
	if w == nil {
		return nil
	}
	delete(k.proposed, at)
	for _, c := range w.Changes {
		// If the key has been released since, feeds get the change from its next owner's history.
		if err := k.feed.Commit(w.txn, c); !errors.Is(err, storefeed.ErrNotOpen) && k.process.Fatal(err) != nil {
			return err
		}
	}
	k.end(w, nil)
	return nil
}

func sameChange(a, b region.Change) bool {
	return a.Timestamp == b.Timestamp && a.Deleted == b.Deleted && bytes.Equal(a.Key, b.Key) && (a.Deleted || bytes.Equal(a.Value, b.Value))
}

// Failed gives a write's caller an error. ErrNotLeader promises that the write never takes effect. After any other, as when the store
// has lost an election meanwhile, its keys' feeds wait here until it is applied after all, or the region has a new term.
func (k *Kit) Failed(failed Write, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch w := k.proposed[failed.timestamp()]; {
	case w == nil:
	case errors.Is(err, ErrNotLeader):
		delete(k.proposed, w.timestamp())
		k.abort(w, err)
	default:
		w.inDoubt = true
		w.answer(cmp.Or(err, ErrUnknown))
	}
}

// Get returns a key's last committed value. It is ErrNotLeader unless the store leads the key.
func (k *Kit) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	err = k.Read(ctx, keymap.Point(key), func() (_ int, err error) {
		value, found, err = duty.ValueAt(k.store, key, math.MaxUint64)
		return len(value), err
	})
	if err != nil {
		return nil, false, err
	}
	return value, found, nil
}

// Read is Get for a store that reads some keys of one region by itself. read returns how many bytes it found. After an error, show none of them.
func (k *Kit) Read(ctx context.Context, keys region.Range, read func() (size int, _ error)) error {
	k.mu.Lock()
	l := k.serverOf(keys)
	if l == nil {
		k.mu.Unlock()
		return cmp.Or(context.Cause(k.process.Life), ErrNotLeader)
	}
	id, term := l.ID, l.Term
	k.mu.Unlock()
	now, err := k.Timestamp(ctx)
	if err != nil {
		return err
	}
	if k.store.Confirm(ctx, id, term, now) != nil {
		return cmp.Or(context.Cause(ctx), ErrNotLeader)
	}
	size, err := read()
	k.meter.Read(id, keys.Start, size)
	k.mu.Lock()
	defer k.mu.Unlock()
	// The keys may have left meanwhile, and their data with them.
	if k.serverOf(keys) != l {
		return ErrNotLeader
	}
	return err
}
