package core

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// maxUnsyncedBytes bounds the entries that wait for the disk. Past it a
// follower drops appends and a leader takes no proposals.
const maxUnsyncedBytes = 32 << 20

// writer keeps one write of the log in progress and gathers the next.
type writer struct {
	current, next batch
	busy          bool
	since         int // when the current write began
	preparing     bool
	lastAck       ack
}

type batch struct {
	updates []wal.Update
	bytes   int
	after   []func() // what waits for this batch to be synced
}

// ack is an acknowledgement of the log up to a position, sent at a tick.
type ack struct {
	term, index uint64
	tick        int
}

func (w *writer) full() bool { return w.current.bytes+w.next.bytes > maxUnsyncedBytes }

// stalledFor is how many ticks the write in progress has taken.
func (w *writer) stalledFor(now int) int {
	if !w.busy {
		return 0
	}
	return now - w.since
}

// save queues what the library wants saved. Votes and acknowledgements wait for
// the sync. The library's note to itself does not, so an entry that the others
// have committed is applied without waiting for this replica's disk.
func (c *Core) save(m *pb.Message, voted bool) {
	update := wal.Update{State: c.state, Entries: m.GetEntries()}
	if m.GetSnapshot() != nil {
		update.Reset = new(c.installSnapshot())
	}
	if len(update.Entries) > 0 {
		c.log.append(update.Entries)
	}
	for _, e := range update.Entries {
		c.writer.next.bytes += len(e.GetData()) + wal.RecordOverhead
	}
	if voted || update.Reset != nil || len(update.Entries) > 0 {
		c.writer.next.updates = append(c.writer.next.updates, update)
	}
	for _, response := range m.GetResponses() {
		if response.GetType() == pb.MsgStorageAppendResp {
			c.step(response)
		} else {
			c.afterSync(func() { c.respond(response) })
		}
	}
}

// afterSync calls f once all that has been saved so far is durable.
func (c *Core) afterSync(f func()) {
	switch w := &c.writer; {
	case len(w.next.updates) > 0:
		w.next.after = append(w.next.after, f)
	case w.busy:
		w.current.after = append(w.current.after, f)
	default:
		f()
	}
}

func (c *Core) respond(m *pb.Message) {
	if m.GetTo() == c.identity.ID {
		c.step(m)
		return
	}
	// Every notice of a commit would be answered with a repeat of the last
	// acknowledgement. One a tick is enough to make up for a lost one.
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetIndex() != 0 {
		this := ack{m.GetTerm(), m.GetIndex(), c.now}
		if this == c.writer.lastAck || c.applyingLags() {
			return
		}
		c.writer.lastAck = this
	}
	c.send(Message{To: m.GetTo(), Raft: m})
}

// applyingLags withholds acknowledgements, so that the leader's window fills and the log
// cannot grow without bound. The leader asks again at each heartbeat, and needs no answer
// while it has a majority without this replica.
func (c *Core) applyingLags() bool {
	return c.applied.Index < c.state.Commit && c.log.wal.BytesAfter(c.applied.Index) > c.maxLagBytes()
}

func (c *Core) startWrite() {
	w := &c.writer
	if w.busy || len(w.next.updates) == 0 {
		return
	}
	w.current, w.next, w.busy, w.since = w.next, batch{}, true, c.now
	log, updates, last := c.log.wal, w.current.updates, c.log.last.Index
	c.Host.Run(LogLane, func() error {
		if err := log.Write(updates); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		return nil
	}, func() { c.finishWrite(last) })
}

func (c *Core) finishWrite(last uint64) {
	w := &c.writer
	for _, u := range w.next.updates {
		if u.Reset != nil {
			last = min(last, u.Reset.Index)
		}
		if len(u.Entries) > 0 {
			last = min(last, u.Entries[0].GetIndex()-1)
		}
	}
	c.log.synced(last)
	after := w.current.after
	w.current, w.busy = batch{}, false
	for _, f := range after {
		f()
	}
}

func (c *Core) maybePrepareSegment() {
	log := c.log.wal
	if c.writer.preparing || !log.WantsPrepare() {
		return
	}
	c.writer.preparing = true
	c.Host.Run(PrepareLane, func() error { return log.Prepare(c.Host.Pace) }, func() { c.writer.preparing = false })
}
