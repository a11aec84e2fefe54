package consensus

import (
	"time"

	"quarry.example/quarry/server/internal/consensus/quorumtime"
)

// Stamp returns the time for a new entry, in Unix milliseconds. A minority of the voters' clocks
// cannot move it: see package quorumtime. It does not take the Node's lock.
func (n *Node) Stamp() int64 {
	now := time.Now()
	return n.clock.Stamp(now.UnixMilli(), now.Sub(n.opened))
}

// TimeDoubts tells of the calls of Stamp whose answer may have been well behind the date.
func (n *Node) TimeDoubts() quorumtime.Doubts { return n.clock.Doubts() }

// FollowStamp takes the time of each entry, as it is applied.
func (n *Node) FollowStamp(stamp int64) { n.clock.Follow(stamp, time.Since(n.opened)) }

// followVoters tells the clock of a new membership. The caller holds the Node's lock.
func (n *Node) followVoters() {
	if m := n.core.Membership(); m.Version != n.votersVersion {
		n.votersVersion = m.Version
		n.clock.SetVoters(n.view.Load().ID, m.Voters())
	}
}

func (n *Node) newPing() ping {
	now := time.Now()
	return ping{Clock: now.UTC(), Kept: n.clock.Kept(now.Sub(n.opened))}
}

func (n *Node) hear(from uint64, p ping) {
	elapsed := time.Since(n.opened)
	n.clock.HearKept(from, p.Kept, elapsed)
	n.clock.Hear(from, p.Clock.UnixMilli(), elapsed)
}
