// Package storetest is the conformance suite for storage nodes. A node calls [TestData], [TestEngine] or [TestStorage], and
// [TestNode] or [TestReplicatedNode], from its own tests.
package storetest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// patience is how long anything may take before it counts as never happening.
const patience = time.Minute

// Storage is a storefeed.Storage that the suite can fill. For a storenode.Engine, call TestEngine.
type Storage interface {
	storefeed.Storage
	// Save adds changes that share a timestamp.
	Save(changes []region.Change) error
	// Discard may drop the history up to point, except each key's value as of then.
	Discard(point region.Timestamp) error
}

// awkwardKeys are in order. They trip up encodings that join a key and a timestamp.
var awkwardKeys = []string{"", "\x00", "\x00\x00", "\x00\xff", "a", "a\x00", "a\x00\x00\x00\x00\x00\x00\x00\x00\x00\x07", "a\x01", "ab", "b", "\xff", "\xff\xff"}

// TestStorage checks an empty Storage against a model.
func TestStorage(t *testing.T, storage Storage) {
	const writes = 200
	rng := rand.New(rand.NewPCG(1, 0))
	key := func() []byte { return []byte(awkwardKeys[rng.IntN(len(awkwardKeys))]) }
	var model history
	for at := range region.Timestamp(writes) {
		change := region.Change{Key: key(), Timestamp: at + 1, Deleted: rng.IntN(4) == 0}
		if !change.Deleted {
			change.Value = bytes.Repeat([]byte{byte(at)}, rng.IntN(3))
		}
		must(t, storage.Save([]region.Change{change}))
		model = append(model, change)
	}
	model.sort()
	for _, point := range []region.Timestamp{0, writes / 2} {
		must(t, storage.Discard(point))
		for range 500 {
			keys, after := region.Range{Start: key(), End: key()}, region.Timestamp(rng.IntN(writes+1))
			through := after + region.Timestamp(rng.IntN(writes))
			if keys.Validate() != nil {
				continue
			}
			compare(t, fmt.Sprintf("History(%q, %d, %d)", keys, after, through), model.between(keys, after, through), after < point,
				func(yield func(region.Change) error) error { return storage.History(keys, after, through, yield) })
			compare(t, fmt.Sprintf("Contents(%q, %d)", keys, after), model.between(keys, 0, after).newest(), after < point,
				func(yield func(region.Change) error) error { return storage.Contents(keys, after, yield) })
		}
		checkPreviousValues(t, storage, model, point)
	}
	stalledReadsDelayNoWrite(t, storage, writes+1)
}

// TestData is TestStorage for the data of a storekit.Store, which need not know what it has discarded.
func TestData(t *testing.T, data Storage) {
	var discarded region.Timestamp
	expired := func(keys region.Range, from region.Timestamp) (region.Range, bool) { return keys, from < discarded }
	TestStorage(t, expiring{duty.Expiring{Data: data, Expired: expired}, data, &discarded})
}

type expiring struct {
	duty.Expiring
	data      Storage
	discarded *region.Timestamp
}

func (e expiring) Save(changes []region.Change) error { return e.data.Save(changes) }

func (e expiring) Discard(point region.Timestamp) error {
	*e.discarded = point
	return e.data.Discard(point)
}

// compare requires that a read gives what is wanted, or ErrExpired if it may, and that it stops when it is told to.
func compare(t *testing.T, call string, want history, mayExpire bool, read func(yield func(region.Change) error) error) {
	t.Helper()
	var got history
	err := read(func(c region.Change) error {
		got = append(got, clone(c))
		return nil
	})
	if mayExpire && errors.Is(err, storefeed.ErrExpired) {
		return
	}
	if err != nil || !slices.EqualFunc(got, want, same) {
		t.Fatalf("%s gave %s and the error %v, and should give %s", call, got, err, want)
	}
	stop, calls := errors.New("stop"), 0
	err = read(func(region.Change) error {
		calls++
		return stop
	})
	if len(want) > 0 && (calls != 1 || !errors.Is(err, stop)) {
		t.Fatalf("%s must stop at yield's first error and return it: it yielded %d times and returned %v", call, calls, err)
	}
}

func stalledReadsDelayNoWrite(t *testing.T, storage Storage, at region.Timestamp) {
	saved := make(chan error, 1)
	write := func(region.Change) error {
		at++
		go func() { saved <- storage.Save([]region.Change{{Key: []byte("a"), Timestamp: at}}) }()
		select {
		case err := <-saved:
			must(t, err)
		case <-time.After(patience):
			t.Fatal("a write waits for a read: hold no lock that writes need while calling yield")
		}
		return errors.ErrUnsupported
	}
	_ = storage.History(region.Range{}, at/2+1, math.MaxUint64, write)
	_ = storage.Contents(region.Range{}, math.MaxUint64, write)
}

// history is changes by key, and then by timestamp.
type history []region.Change

func order(a, b region.Change) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp))
}

func same(a, b region.Change) bool {
	return order(a, b) == 0 && bytes.Equal(a.Value, b.Value) && a.Deleted == b.Deleted
}

func clone(c region.Change) region.Change {
	c.Key, c.Value = bytes.Clone(c.Key), bytes.Clone(c.Value)
	return c
}

func (h history) sort() { slices.SortFunc(h, order) }

func (h history) between(keys region.Range, after, through region.Timestamp) history {
	return slices.DeleteFunc(slices.Clone(h), func(c region.Change) bool {
		return !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through
	})
}

// newest returns each key's last change, unless that is a delete.
func (h history) newest() (newest history) {
	for i, c := range h {
		if !c.Deleted && (i+1 == len(h) || !bytes.Equal(h[i+1].Key, c.Key)) {
			newest = append(newest, c)
		}
	}
	return newest
}

// without returns the changes that other lacks.
func (h history) without(other history) history {
	return slices.DeleteFunc(slices.Clone(h), func(c region.Change) bool {
		at, found := slices.BinarySearchFunc(other, c, order)
		return found && same(other[at], c)
	})
}

func (h history) String() string {
	text := fmt.Appendf(nil, "%d changes", len(h))
	for _, c := range h[:min(len(h), 8)] {
		text = fmt.Appendf(text, " [%q at %d: %q, deleted %t]", c.Key, c.Timestamp, c.Value, c.Deleted)
	}
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
