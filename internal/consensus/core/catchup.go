package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// catchUp sends the appends of a leader. Those for a follower that is behind the cache have their
// entries read on ReadQueue first, so that the disk delays nobody else.
type catchUp struct {
	host Host
	raft *raftNode
	send func(Message)
	stop func(cause error)

	// waiting has each follower's appends in order, from the one that is being read.
	waiting map[uint64][]*pb.Message
}

func (c *catchUp) sendAppend(m *pb.Message) {
	to := m.GetTo()
	waiting := c.waiting[to]
	if len(waiting) == 0 {
		c.advance(to, []*pb.Message{m})
		return
	}
	// When the library goes back, it sends everything from there again. So what waits is bounded
	// by its limits on what is in flight.
	for len(waiting) > 1 && waiting[len(waiting)-1].GetIndex() >= m.GetIndex() {
		waiting = waiting[:len(waiting)-1]
	}
	c.waiting[to] = append(waiting, m)
}

// advance sends appends until one has to be read.
func (c *catchUp) advance(to uint64, appends []*pb.Message) {
	for i, m := range appends {
		switch {
		case m.GetTerm() < c.raft.state.Term:
		case countPlaceholders(m.GetEntries()) == 0:
			c.send(Message{To: to, Raft: m})
		default:
			c.waiting[to] = slices.Clone(appends[i:])
			c.read(m)
			return
		}
	}
	delete(c.waiting, to)
}

func (c *catchUp) read(m *pb.Message) {
	log := c.raft.log.wal
	var entries []*pb.Entry
	var err error
	c.host.Run(ReadQueue, func() error {
		entries, err = fillPlaceholders(log, m.GetEntries())
		return nil
	}, func() {
		switch {
		case m.GetTerm() < c.raft.state.Term:
			// Another leader's entries may have been read in their place.
		case err == nil:
			m.Entries = entries
			c.send(Message{To: m.GetTo(), Raft: m})
		case m.GetIndex() >= c.raft.log.terms[0].Index:
			// They have not been compacted meanwhile, so the disk is at fault.
			c.stop(err)
			return
		}
		c.advance(m.GetTo(), c.waiting[m.GetTo()][1:])
	})
}
