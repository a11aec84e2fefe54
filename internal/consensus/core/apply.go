package core

import (
	"io"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// IsNews reports whether the entry that is being applied was committed while this replica served. Any other is old, and
// what it does must not be logged as happening now. Any goroutine may call it.
func (c *Core) IsNews(index uint64) bool { return index > c.replayed.Load() }

// dispatch queues committed entries for the state machine.
func (c *Core) dispatch(m *pb.Message) {
	c.proposals.failOverwritten()
	// Entries that left the cache before they were applied are read here, as after a start. On
	// ApplyQueue a snapshot from the leader could have emptied the log first.
	entries, err := fillPlaceholders(c.raft.log.wal, m.GetEntries())
	if err != nil {
		panic(readError{err})
	}
	waiters, bytes := make([]any, len(entries)), 0
	for i, e := range entries {
		bytes += len(e.GetData())
		c.raft.dispatched = position(e)
		c.snapshots.countEntry(e)
		c.config.Machine.Expect(e.GetIndex(), payload(e))
		waiters[i] = c.proposals.takeWaiter(position(e))
		if !c.serving() {
			c.replayed.Store(e.GetIndex())
		}
		if e.GetType() == pb.EntryConfChange {
			c.reconfig.applyCommitted(e, c.serving())
		}
	}
	last := c.raft.dispatched
	var took time.Duration
	c.config.Host.Run(ApplyQueue, func() (err error) {
		began := c.config.Elapsed()
		for i, e := range entries {
			err = c.config.Machine.Apply(e.GetIndex(), payload(e), waiters[i])
		}
		took = c.config.Elapsed() - began
		return err
	}, func() {
		c.snapshots.applying += took
		c.yielding.observeApplied(took)
		c.meter.observeApplied(bytes, took, c.serving())
		for _, response := range m.GetResponses() {
			c.raft.step(response)
		}
		c.handleApplied(last)
	})
}

// payload is what the state machine sees of an entry.
func payload(e *pb.Entry) []byte {
	if e.GetType() != pb.EntryNormal || len(e.GetData()) == 0 {
		return nil
	}
	return e.GetData()
}

func (c *Core) handleApplied(last wal.Position) {
	c.raft.applied = last
	c.transfer.retryTimeoutNow()
	c.recovery.maybeFinish()
	if !c.identity.NeverGrows && c.guard.fenced && c.members.newest.isOnlyVoter(c.raft.id) && c.identity.whole() && !c.config.MayGrow() {
		c.identity.markNeverGrows()
	}
}

// haltingMachine passes nothing on once Apply has failed. Work that was queued
// on ApplyQueue by then still runs, and would find a state that lacks an entry.
type haltingMachine struct {
	StateMachine
	failure error
}

func (m *haltingMachine) Apply(index uint64, data []byte, waiter any) error {
	if m.failure == nil {
		m.failure = m.StateMachine.Apply(index, data, waiter)
	} else if waiter != nil {
		m.Lost(waiter, ErrStopped)
	}
	return m.failure
}

func (m *haltingMachine) Snapshot() Snapshot {
	if m.failure != nil {
		return failedSnapshot{m.failure}
	}
	return m.StateMachine.Snapshot()
}

type failedSnapshot struct{ cause error }

func (s failedSnapshot) WriteTo(io.Writer) (int64, error) { return 0, s.cause }
func (failedSnapshot) Close()                             {}
