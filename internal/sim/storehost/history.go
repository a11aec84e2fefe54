package storehost

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
	"quarry.example/quarry/storefeed"
)

const (
	// trimInterval is the time between two passes that drop old versions, unless the retention window
	// is too short for trimsPerWindow of them.
	trimInterval, trimsPerWindow = 10 * time.Second, 4
	// trimBackoff is how many times longer than a pass the host waits before the next.
	trimBackoff = 20
	// maxIndexCells bounds a versionIndex's memory. Slots beyond it share cells.
	maxIndexCells = 1 << 21
)

// history is the multi-version data on the host's disk. It is the feed library's source for
// catch-up scans. Its reads need no lock.
type history struct {
	run     *runner
	disk    *hostdisk.Disk
	batches *batchWriter

	// index is nil on a host without feeds.
	index *versionIndex
	// trimmed is the timestamp up to which versions may be gone. It is raised before any is dropped.
	trimmed atomic.Uint64
	// served counts the bytes of the keys and values read for feed servers.
	served atomic.Uint64
	// kept is guarded by the lock. Without it, each move of a hot region would cost more than the last.
	kept *keymap.Map[region.Timestamp]
}

func newHistory(run *runner, d *hostdisk.Disk, batches *batchWriter) *history {
	h := &history{run: run, disk: d, batches: batches, kept: keymap.New[region.Timestamp](0, nil)}
	h.trimmed.Store(batches.record.GetTrimmed())
	return h
}

// versionIndex has, for each slot of the initial map, an upper bound on its versions' timestamps.
// A feed server that connects asks for every region's recent history, which is nearly always empty,
// and the disk would search each of its runs.
type versionIndex struct {
	keys  *keyspace.Map
	cells []atomic.Uint64
}

func (x *versionIndex) cell(slot int) *atomic.Uint64 { return &x.cells[slot%len(x.cells)] }

// raise is safe only for one writer at a time.
func raise(cell *atomic.Uint64, ts region.Timestamp) { cell.Store(max(cell.Load(), uint64(ts))) }

// buildIndex scans the disk, while the host opens.
func (h *history) buildIndex(keys *keyspace.Map) error {
	h.index = &versionIndex{keys: keys, cells: make([]atomic.Uint64, min(keys.Regions(), maxIndexCells))}
	var key []byte
	cell := h.index.cell(0)
	return h.disk.History(region.Range{}, 0, hostdisk.Newest, func(change region.Change) error {
		if !bytes.Equal(key, change.Key) {
			key, cell = append(key[:0], change.Key...), h.index.cell(keys.SlotOf(change.Key))
		}
		raise(cell, change.Timestamp)
		return nil
	})
}

// add puts a version in the open batch. The slot is that of its key.
func (h *history) add(change *region.Change, slot int) {
	h.batches.open.AddVersion(change, slot)
	h.added(slot, change.Timestamp)
}

// addPacked is add for what another host's since has given.
func (h *history) addPacked(packed []byte) error { return h.batches.open.AddPacked(packed, h.added) }

func (h *history) added(slot int, ts region.Timestamp) {
	raise(&h.batches.newestVersion, ts)
	raise(h.index.cell(slot), ts)
}

// keep notes that the disk has all versions up to a timestamp of some keys that are leaving.
func (h *history) keep(keys region.Range, through region.Timestamp) {
	if h.mayHave(keys, 0) {
		h.kept.Set(keys, through)
	}
}

// keptThrough returns a timestamp up to which keys that are to come back need no copy.
func (h *history) keptThrough(keys region.Range) region.Timestamp {
	through := hostdisk.Newest
	for _, kept := range h.kept.Pieces(keys) {
		through = min(through, kept)
	}
	return through
}

// mayHave reports whether keys may have a version later than after.
func (h *history) mayHave(keys region.Range, after region.Timestamp) bool {
	x := h.index
	if x == nil || uint64(after) >= h.batches.newestVersion.Load() {
		return false
	}
	first, last := x.keys.Touched(keys)
	for slot := first; slot <= min(last, first+len(x.cells)); slot++ {
		if x.cells[slot%len(x.cells)].Load() > uint64(after) {
			return true
		}
	}
	return false
}

func (h *history) raiseTrimmed(point uint64) {
	record := h.batches.record
	record.Trimmed = max(record.GetTrimmed(), point)
	h.trimmed.Store(record.GetTrimmed())
}

// trimLoop drops the versions that the cluster's retention point has passed.
func (h *history) trimLoop(cluster *client.Client) {
	ctx := h.run.ctx
	var last region.Timestamp
	for wait := time.Second; h.run.sleep(wait); {
		point, window, err := cluster.Retention(ctx)
		if err != nil {
			continue
		}
		wait = min(trimInterval, window/trimsPerWindow)
		if point <= last || h.batches.newestVersion.Load() <= uint64(last) {
			continue
		}
		began := time.Now()
		last = point
		err = h.batches.updateAndWait(ctx, func() error {
			h.raiseTrimmed(uint64(last))
			return nil
		})
		if err == nil {
			h.run.must(h.disk.Trim(ctx, last))
		}
		wait = max(wait, trimBackoff*time.Since(began))
	}
}

type visitor = func(region.Change) error

// since visits all of a range's versions that are later than after, however much has been trimmed.
func (h *history) since(keys region.Range, after region.Timestamp, yield func(packed []byte, length int) error) error {
	if !h.mayHave(keys, after) {
		return nil
	}
	return h.disk.Packed(keys, after, yield)
}

func (h *history) History(keys region.Range, after, through region.Timestamp, yield visitor) error {
	if !h.mayHave(keys, after) {
		return nil
	}
	return h.unlessTrimmed(after, yield, func(yield visitor) error { return h.disk.History(keys, after, through, yield) })
}

func (h *history) Contents(keys region.Range, at region.Timestamp, yield visitor) error {
	return h.unlessTrimmed(at, yield, func(yield visitor) error { return h.disk.Contents(keys, at, yield) })
}

// unlessTrimmed refuses a read that starts before the trimmed point. A read sees a snapshot of the
// disk, so the point is checked once, after the snapshot is taken and before anything is yielded.
func (h *history) unlessTrimmed(from region.Timestamp, yield visitor, read func(visitor) error) error {
	check := sync.OnceValue(func() error {
		if trimmed := h.trimmed.Load(); uint64(from) < trimmed {
			return fmt.Errorf("%w: the store keeps history only after timestamp %d", storefeed.ErrExpired, trimmed)
		}
		return nil
	})
	err := read(func(change region.Change) error {
		if err := check(); err != nil {
			return err
		}
		return yield(change)
	})
	if err != nil {
		return err
	}
	return check()
}
