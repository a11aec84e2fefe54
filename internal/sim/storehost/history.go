package storehost

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost/disk"
	"quarry.example/quarry/storefeed"
)

const (
	// trimInterval is the least time between two passes over the history.
	trimInterval = 10 * time.Second
	// trimRest is how many times longer than a pass the host waits before the next.
	trimRest = 20
	// maxRecencyCells bounds a recency's memory. Slots beyond it share cells.
	maxRecencyCells = 1 << 21
)

// recency knows, for each slot of the initial map, a timestamp that none of its versions on this
// host is later than. A feed server that connects asks for every region's recent history, which is
// nearly always empty, and the disk is far too slow at saying so. It is raised under the host's
// lock, and read without.
type recency struct {
	keys  *keyspace.Map
	cells []atomic.Uint64
}

func loadRecency(keys *keyspace.Map, d *disk.Disk) (*recency, error) {
	r := &recency{keys: keys, cells: make([]atomic.Uint64, min(keys.Regions(), maxRecencyCells))}
	var key []byte
	cell := r.cell(key)
	return r, d.History(region.Range{}, 0, disk.Newest, func(change region.Change) error {
		if !bytes.Equal(key, change.Key) {
			key, cell = append(key[:0], change.Key...), r.cell(change.Key)
		}
		raise(cell, change.Timestamp)
		return nil
	})
}

func (r *recency) cell(key []byte) *atomic.Uint64 { return &r.cells[r.keys.SlotOf(key)%len(r.cells)] }

func raise(cell *atomic.Uint64, ts region.Timestamp) { cell.Store(max(cell.Load(), uint64(ts))) }

// mayHave reports whether keys may have a version later than after.
func (h *Host) mayHave(keys region.Range, after region.Timestamp) bool {
	r := h.feeds.recency
	if r == nil || uint64(after) >= h.saver.newest.Load() {
		return false
	}
	first, last := r.keys.Touched(keys)
	for slot := first; slot <= min(last, first+len(r.cells)); slot++ {
		if r.cells[slot%len(r.cells)].Load() > uint64(after) {
			return true
		}
	}
	return false
}

func (h *Host) raiseTrimmed(point uint64) {
	h.saver.record.Trimmed = max(h.saver.record.GetTrimmed(), point)
	h.feeds.trimmed.Store(h.saver.record.GetTrimmed())
}

// keepTrimming drops the history that the retention point has passed.
func (h *Host) keepTrimming() {
	var last region.Timestamp
	for rest := trimInterval; h.pause(rest); {
		point, _, err := h.cfg.Client.Retention(h.ctx)
		if err != nil || point <= last || h.saver.newest.Load() <= uint64(last) {
			continue
		}
		began := time.Now()
		last = point
		if h.saving(h.ctx, func() error { h.raiseTrimmed(uint64(last)); return nil }) == nil {
			h.must(h.disk.Trim(h.ctx, last))
		}
		rest = max(trimInterval, trimRest*time.Since(began))
	}
}

// history is the host's disk as the feed library reads it.
type history struct{ host *Host }

func (r history) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if !r.host.mayHave(keys, after) {
		return nil
	}
	return r.retained(after, yield, func(yield visitor) error { return r.host.disk.History(keys, after, through, yield) })
}

func (r history) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return r.retained(at, yield, func(yield visitor) error { return r.host.disk.Contents(keys, at, yield) })
}

type visitor = func(region.Change) error

// retained refuses a read that starts before the trimmed point. A read sees the disk as it stood
// at one moment, so the point is checked once, after that moment and before anything is yielded.
func (r history) retained(from region.Timestamp, yield visitor, read func(visitor) error) error {
	check := sync.OnceValue(func() error {
		if trimmed := r.host.feeds.trimmed.Load(); uint64(from) < trimmed {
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
