package storehost

import (
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// ReportObserver is told of every report before the metadata service can see it. What it is given is
// valid only during the call. It must be quick, and must not call the host.
type ReportObserver interface {
	// Sending is called with an announcement's pieces, or with some heartbeats, in full, as their
	// leader hands them to the client. A late report or a duplicate is due when its delay
	// ends. The pieces' answers carry consecutive tags from firstTag.
	Sending(pieces []region.Report, due time.Time, announcement bool) (firstTag uint64)
	// Skipped counts heartbeats that were never sent, because too many reports were unanswered.
	Skipped(count int, due time.Time)
	// Answered is called on a goroutine of the store's own, alongside any other call.
	Answered(store uint64, answers []client.Answer)
	// Abandoned says that a store was killed, so its open reports will get no answer. They may or
	// may not have been saved.
	Abandoned(store uint64)
}

// WriteObserver is told what subscribers are owed. What it is given is valid only during the call.
// It must be quick and safe for concurrent use, and must not call the host.
type WriteObserver interface {
	// Saving is called before a batch of commits goes to disk, and Saved once it is there.
	// Each of its changes is valid until the next is asked for.
	Saving(batch uint64, count int, change func(int) region.Change)
	Saved(batch uint64, at time.Time)
	// Recovered is called first. Batches up to this one are on disk, and later ones never will be.
	Recovered(batch uint64)
	// Leaderless and Led bracket a time in which a region had no live leader.
	Leaderless(keys region.Range, since time.Time)
	Led(keys region.Range, at time.Time)
}

// noObserver is the observer of a run that is not checked.
type noObserver struct{}

func (noObserver) Sending([]region.Report, time.Time, bool) uint64 { return 0 }
func (noObserver) Answered(uint64, []client.Answer)                {}
func (noObserver) Skipped(int, time.Time)                          {}
func (noObserver) Abandoned(uint64)                                {}
func (noObserver) Saving(uint64, int, func(int) region.Change)     {}
func (noObserver) Saved(uint64, time.Time)                         {}
func (noObserver) Recovered(uint64)                                {}
func (noObserver) Leaderless(region.Range, time.Time)              {}
func (noObserver) Led(region.Range, time.Time)                     {}
