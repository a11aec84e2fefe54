package storekit

import (
	"sync/atomic"
	"time"
)

// stalledAfter is long enough for a slow disk to save a batch of long values. It decides when to elect, and never what is true.
const stalledAfter = 5 * time.Second

// pulse shows whether the store could commit a write.
type pulse struct {
	// ticked is when the kit last got a tick's timestamp, or nil before Open.
	ticked atomic.Pointer[time.Time]
	// hanging counts the saves that have taken stalledAfter, and go on.
	hanging atomic.Int64
}

func (p *pulse) tick() { p.ticked.Store(new(time.Now())) }

// Saving tells Stalled of one durable write of the store's own, until done is called.
func (k *Kit) Saving() (done func()) {
	late := time.AfterFunc(stalledAfter, func() { k.pulse.hanging.Add(1) })
	return func() {
		if !late.Stop() {
			k.pulse.hanging.Add(-1)
		}
	}
}

// Stalled says that for 5 s the store has had no timestamp, or has waited for one save. Its leaders should then fall silent, so that
// other peers take over. It waits for nothing. A store whose heartbeats wait for its disk and for timestamps does not need it.
func (k *Kit) Stalled() bool {
	ticked := k.pulse.ticked.Load()
	return ticked == nil || time.Since(*ticked) > stalledAfter || k.pulse.hanging.Load() > 0
}
