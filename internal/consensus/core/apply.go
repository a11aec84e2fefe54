package core

import (
	"io"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// dispatch queues committed entries for the state machine.
func (c *Core) dispatch(m *pb.Message) {
	c.loseReplacedProposals()
	entries := m.GetEntries()
	waiters := make([]any, len(entries))
	for i, e := range entries {
		c.dispatched = position(e)
		c.snapshots.logBytes += int64(len(e.GetData()) + wal.RecordOverhead)
		if logged := c.proposals.logged; len(logged) > 0 && logged[0].at == c.dispatched {
			waiters[i], c.proposals.logged = logged[0].waiter, logged[1:]
		}
		if e.GetType() == pb.EntryConfChange {
			c.commitChange(e)
		}
	}
	last := c.dispatched
	c.Host.Run(ApplyLane, func() (err error) {
		for i, e := range entries {
			err = c.Machine.Apply(e.GetIndex(), payload(e), waiters[i])
		}
		return err
	}, func() {
		for _, response := range m.GetResponses() {
			c.step(response)
		}
		c.noteApplied(last)
	})
}

// payload is what the state machine sees of an entry.
func payload(e *pb.Entry) []byte {
	if e.GetType() != pb.EntryNormal || len(e.GetData()) == 0 {
		return nil
	}
	return e.GetData()
}

func (c *Core) noteApplied(last wal.Position) {
	c.applied = last
	c.retryTakeover()
	c.maybeFinishRecovery()
}

// haltingMachine passes nothing on once Apply has failed. Work that was queued
// on ApplyLane by then still runs, and would find a state that lacks an entry.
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
