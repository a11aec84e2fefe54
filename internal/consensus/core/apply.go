package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/wal"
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
	c.Host.Run(ApplyLane, func() error {
		for i, e := range entries {
			c.Machine.Apply(e.GetIndex(), payload(e), waiters[i])
		}
		return nil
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
