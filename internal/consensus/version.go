package consensus

import (
	"sync/atomic"

	"quarry.example/quarry/server/internal/consensus/core"
)

// versions is what this replica has heard of the other members' binaries.
type versions struct {
	// newest is, by member, the last cluster version that it knew when it last
	// connected, or that all knew when it was lost. The Node's lock guards it.
	newest map[uint64]int
	agreed atomic.Int64
}

// meetVersion records what a member knows, and refuses one that could not apply the log.
func (n *Node) meetVersion(id uint64, newest int) error {
	if newest < n.config.OldestVersion {
		return core.Refused("replica %d runs a release that is too old to work with this one: stop every replica and start them all "+
			"on the new release, or first upgrade them all to the release of cluster version %d", id, n.config.OldestVersion)
	}
	n.notify(func() { n.versions.newest[id] = newest })
	if reached := n.app.Version(); newest < reached {
		return core.Refused("replica %d knows cluster version %d, and the cluster is at %d: run the newer version of Quarry on it", id, newest, reached)
	}
	return nil
}

// loseVersion follows the loss of a member. Its new binary may be what killed it, so from then
// on it counts only for what all of them knew, and can go back.
func (n *Node) loseVersion(id uint64) { n.versions.newest[id] = n.commonVersion() }

// commonVersion is what every member knows.
func (n *Node) commonVersion() int {
	common, self := n.config.NewestVersion, n.view.Load().ID
	for _, m := range n.core.Membership().Members {
		if m.ID != self {
			common = min(common, n.versions.newest[m.ID])
		}
	}
	return common
}

// agreeVersion raises the agreed version, on a leader, to what every member knows.
func (n *Node) agreeVersion() {
	if view := n.view.Load(); n.AgreedVersion() != n.config.NewestVersion && view.Leader != 0 && view.Leader == view.ID {
		n.versions.agreed.Store(int64(max(n.commonVersion(), n.AgreedVersion())))
	}
}

// AgreedVersion is the newest cluster version that every member has been found
// to know while this replica led, or 0. It never falls, and takes no lock.
func (n *Node) AgreedVersion() int { return int(n.versions.agreed.Load()) }
