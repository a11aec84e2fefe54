package core

import (
	"fmt"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// maxUnsyncedBytes bounds the entries that wait for the disk. Past it a
// follower drops appends and a leader takes no proposals.
const maxUnsyncedBytes = 32 << 20

// logWriter does group commit: it keeps one write of the log in progress and gathers the next.
type logWriter struct {
	host  Host
	clock *clock
	raft  *raftNode
	// onSync follows each write, and reports whether what waits for that may go on.
	onSync func() bool

	current, next batch
	busy          bool
	began         int // of the current write
	lastTicks     int // how long the one before it took
	// preparing says that the next segment is being written in advance.
	preparing bool
}

type batch struct {
	updates []wal.Update
	bytes   int
	after   []func() // what waits for this batch to be synced
}

func (w *logWriter) full() bool { return w.current.bytes+w.next.bytes > maxUnsyncedBytes }

// writeTicks is how long the write in progress has taken, or 0 if there is none.
func (w *logWriter) writeTicks() int {
	if !w.busy {
		return 0
	}
	return w.clock.since(w.began)
}

func (w *logWriter) enqueue(update wal.Update) {
	for _, e := range update.Entries {
		w.next.bytes += len(e.GetData()) + wal.RecordOverhead
	}
	w.next.updates = append(w.next.updates, update)
}

// afterSync calls f once all that has been enqueued so far is durable.
func (w *logWriter) afterSync(f func()) {
	switch {
	case len(w.next.updates) > 0:
		w.next.after = append(w.next.after, f)
	case w.busy:
		w.current.after = append(w.current.after, f)
	default:
		f()
	}
}

func (w *logWriter) startWrite() {
	if w.busy || len(w.next.updates) == 0 {
		return
	}
	w.current, w.next, w.busy, w.began = w.next, batch{}, true, w.clock.now
	log, updates, last := w.raft.log.wal, w.current.updates, w.raft.log.last.Index
	w.host.Run(LogQueue, func() error {
		if err := log.Write(updates); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		return nil
	}, func() { w.finishWrite(last) })
}

func (w *logWriter) finishWrite(last uint64) {
	if !w.onSync() {
		return
	}
	// What the next batch overwrites does not count as durable.
	for _, u := range w.next.updates {
		if u.Reset != nil {
			last = min(last, u.Reset.Index)
		}
		if len(u.Entries) > 0 {
			last = min(last, u.Entries[0].GetIndex()-1)
		}
	}
	w.raft.log.synced(last)
	after := w.current.after
	w.current, w.busy, w.lastTicks = batch{}, false, w.writeTicks()
	for _, f := range after {
		f()
	}
}

// tick prepares the next segment, if the log wants one.
func (w *logWriter) tick() {
	log := w.raft.log.wal
	if w.preparing || !log.WantsPrepare() {
		return
	}
	w.preparing = true
	w.host.Run(PrepareQueue, func() error { return log.Prepare(w.host.Pace) }, func() { w.preparing = false })
}
