package hostdisk

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
)

// Newest is later than every timestamp.
const Newest = region.Timestamp(math.MaxUint64)

const (
	// Runs of under smallRunBytes are merged once there are smallRuns of them.
	smallRuns, smallRunBytes = 16, 32 << 20
	// maxSealing is how many full young lists may wait to become runs, before commits wait for them.
	maxSealing = 4
)

// History visits the versions with timestamps above after and up to upTo, by key and then by time.
// A change is valid only during its visit. An error from visit ends the read.
func (d *Disk) History(keys region.Range, after, upTo region.Timestamp, visit func(region.Change) error) (err error) {
	next, done := d.read(keys, after, upTo)
	defer done()
	var scratch []byte
	for v := next(); v != nil && err == nil; v = next() {
		err = visit(v.change(&scratch))
	}
	return err
}

// Packed visits the versions that are later than after, as Batch.AddPacked takes them, and with the length of their keys and values.
func (d *Disk) Packed(keys region.Range, after region.Timestamp, visit func(packed []byte, length int) error) (err error) {
	next, done := d.read(keys, after, Newest)
	defer done()
	for v := next(); v != nil && err == nil; v = next() {
		err = visit(v, len(v.key())+int(order.Uint32(v[valueLengthAt:])&^(deletedMark|repeatsMark)))
	}
	return err
}

// Contents visits, in key order, each key's last version up to at, unless that is a delete.
func (d *Disk) Contents(keys region.Range, at region.Timestamp, visit func(region.Change) error) (err error) {
	next, done := d.read(keys, 0, at)
	defer done()
	next = withoutReplaced(next, at)
	var scratch []byte
	for v := next(); v != nil && err == nil; v = next() {
		if !v.deleted() {
			err = visit(v.change(&scratch))
		}
	}
	return err
}

// read returns some versions as they stand now. They are valid until done is called.
func (d *Disk) read(keys region.Range, after, upTo region.Timestamp) (next source, done func()) {
	s := &selection{keys: keys, first: uint32(d.slotOf(keys.Start)), last: everything.last, after: after, upTo: upTo}
	if len(keys.End) > 0 {
		s.last = uint32(d.slotOf(keys.End))
	}
	var entries []entry
	var runs []*run
	d.mu.RLock()
	for _, y := range d.young {
		if s.meets(y.period) {
			entries = y.appendSelected(entries, s)
		}
	}
	for _, r := range d.runs {
		if s.meets(r.period) {
			r.users.Add(1)
			runs = append(runs, r)
		}
	}
	d.mu.RUnlock()
	return merged(append(selectedOf(runs, s), inOrder(entries))), func() {
		for _, r := range runs {
			r.release()
		}
	}
}

func selectedOf(runs []*run, s *selection) []source {
	sources := make([]source, 0, len(runs)+1)
	for _, r := range runs {
		sources = append(sources, r.selected(s))
	}
	return sources
}

// show lets reads see a block that is on disk.
func (d *Disk) show(number uint64, block []byte) {
	d.mu.Lock()
	d.young[len(d.young)-1].add(number, block)
	d.mu.Unlock()
	if d.closeYoung((*young).full) {
		d.background.Go(d.seal)
	}
}

// closeYoung starts a new young list, if the open one is due.
func (d *Disk) closeYoung(due func(*young) bool) (closed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if closed = due(d.young[len(d.young)-1]); closed {
		d.young = append(d.young, newYoung())
	}
	return closed
}

// seal makes runs of the closed young lists, and merges the small runs if there are many.
func (d *Disk) seal() error {
	if err := d.sealClosed(); err != nil || !d.merging.TryLock() {
		return err
	}
	defer d.merging.Unlock()
	if small := d.runsThat(func(r *run) bool { return len(r.data) < smallRunBytes }); len(small) >= smallRuns {
		return d.merge(d.life, small, 0)
	}
	return nil
}

func (d *Disk) sealClosed() error {
	d.sealing.Lock()
	defer d.sealing.Unlock()
	d.mu.RLock()
	closed := slices.Clone(d.young[:len(d.young)-1])
	d.mu.RUnlock()
	for _, y := range closed {
		r, err := writeRun(d.life, d.newRunPath(), inOrder(slices.Clone(y.entries)))
		if err != nil {
			return err
		}
		d.mu.Lock()
		d.young, d.runs = slices.Delete(d.young, 0, 1), append(d.runs, r)
		d.mu.Unlock()
		if err := d.db.DeleteRange(recordKey(blockPrefix, 0), recordKey(blockPrefix, y.lastBlock+1), pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) newRunPath() string { return filepath.Join(d.dir, rand.Text()+runSuffix) }

// runsThat is for a caller that holds merging.
func (d *Disk) runsThat(wanted func(*run) bool) []*run {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(d.runs), func(r *run) bool { return !wanted(r) })
}

// merge replaces some runs with one, which lacks the versions that were replaced by upTo.
func (d *Disk) merge(ctx context.Context, runs []*run, upTo region.Timestamp) error {
	whole, err := writeRun(ctx, d.newRunPath(), withoutReplaced(merged(selectedOf(runs, &everything)), upTo))
	if err != nil {
		return err
	}
	whole.trimmed = upTo > 0
	d.mu.Lock()
	d.runs = append(slices.DeleteFunc(d.runs, func(r *run) bool { return slices.Contains(runs, r) }), whole)
	d.mu.Unlock()
	for _, r := range runs {
		err = errors.Join(err, os.Remove(r.path))
		r.release()
	}
	return err
}

// Trim drops the versions that a later one had replaced by upTo. A key's last tombstone stays: a host
// keeps its copy of a region that has left, and the tombstone must hide that copy if the region returns.
// A large run waits until upTo has passed all of it, and from then on until the others come to half its size.
func (d *Disk) Trim(ctx context.Context, upTo region.Timestamp) error {
	d.closeYoung(func(y *young) bool { return y.oldest < upTo })
	if err := d.sealClosed(); err != nil {
		return err
	}
	d.merging.Lock()
	defer d.merging.Unlock()
	runs := d.runsThat(func(r *run) bool { return r.oldest <= upTo })
	slices.SortFunc(runs, func(a, b *run) int { return len(a.data) - len(b.data) })
	count, bytes := 0, 0
	for i, r := range runs {
		if len(r.data) < smallRunBytes || len(r.data) <= 2*bytes || !r.trimmed && r.newest <= upTo {
			count = i + 1
		}
		bytes += len(r.data)
	}
	if count == 0 {
		return nil
	}
	return d.merge(ctx, runs[:count], upTo)
}
