package storehost

import (
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

// SlowHistory has some stores' reads of history and contents wait as an event says, until undo is called.
func (h *Host) SlowHistory(ids []uint64, event *workload.Event) (undo func()) {
	ctx, undo := context.WithCancel(h.run.ctx)
	keys := h.regions.keys.SpanRange(event.Span)
	for _, id := range ids {
		if s := h.stores.byID[id]; s != nil {
			s.brakes.add(&brake{Event: event, keys: keys, released: ctx.Done()})
		}
	}
	return undo
}

// TakeHistoryBytes returns how many bytes of keys and values were read for feed servers since the last call.
func (h *Host) TakeHistoryBytes() uint64 { return h.history.served.Swap(0) }

// brake is one event's hold on one store's reads.
type brake struct {
	*workload.Event
	keys     region.Range
	released <-chan struct{}

	mu sync.Mutex
	// busyUntil is when the bytes read so far are paid for. Reads share it, as they would a disk.
	busyUntil time.Time
}

func (b *brake) wait(length time.Duration) {
	switch {
	case b.Do == workload.Pause:
		<-b.released
	case length > 0:
		select {
		case <-time.After(length):
		case <-b.released:
		}
	}
}

// charge returns how long a read waits for some bytes.
func (b *brake) charge(bytes int) time.Duration {
	// slack lets small changes share one sleep, and makes up for a timer that fires late.
	const slack = 5 * time.Millisecond
	if b.BytesPerSecond == 0 {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if idle := time.Now().Add(-slack); b.busyUntil.Before(idle) {
		b.busyUntil = idle
	}
	b.busyUntil = b.busyUntil.Add(workload.Seconds(float64(bytes) / b.BytesPerSecond).Duration())
	return time.Until(b.busyUntil)
}

// brakes are all that events have put on one store. They need no lock of the host's.
type brakes struct {
	mu  sync.Mutex
	all []*brake
}

func (set *brakes) add(b *brake) {
	set.mu.Lock()
	defer set.mu.Unlock()
	set.all = append(slices.Clip(set.all), b)
}

func (set *brakes) list() []*brake {
	set.mu.Lock()
	defer set.mu.Unlock()
	return set.all
}

// storage is the host's history as one store's feed sees it.
type storage struct {
	history *history
	brakes  *brakes
}

func (s storage) History(keys region.Range, after, through region.Timestamp, yield visitor) error {
	return s.history.History(keys, after, through, s.beginRead(keys, yield))
}

func (s storage) Contents(keys region.Range, at region.Timestamp, yield visitor) error {
	return s.history.Contents(keys, at, s.beginRead(keys, yield))
}

// beginRead waits for what a call costs, and returns a visitor that waits for what each change does.
func (s storage) beginRead(keys region.Range, yield visitor) visitor {
	for _, b := range s.brakes.list() {
		if b.keys.Overlaps(keys) {
			b.wait(b.Call.Duration())
		}
	}
	return func(change region.Change) error {
		bytes := len(change.Key) + len(change.Value)
		for _, b := range s.brakes.list() {
			if b.keys.Contains(change.Key) {
				b.wait(b.charge(bytes))
			}
		}
		s.history.served.Add(uint64(bytes))
		return yield(change)
	}
}
