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

func (n *Node) newPing(to uint64) ping {
	now := time.Now()
	elapsed := now.Sub(n.opened)
	return ping{Clock: now.UTC(), Kept: n.clock.Kept(elapsed), Echo: n.clock.Echo(to, elapsed)}
}

func (n *Node) hear(from uint64, p ping) {
	now := time.Now()
	elapsed := now.Sub(n.opened)
	n.clock.HearKept(from, p.Kept, elapsed)
	n.clock.Hear(from, p.Clock.UnixMilli(), elapsed, p.roundTrip(now))
	n.clock.Heed(now.UnixMilli(), elapsed)
}

// roundTrip is 0 for a member of v0.8.0, whose readings are taken as they come.
func (p ping) roundTrip(arrived time.Time) time.Duration {
	if p.Echo == 0 {
		return 0
	}
	return arrived.Sub(time.UnixMilli(p.Echo))
}
