package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Greeting is what the dialler of a connection says of itself, and whom it expects to reach.
type Greeting struct {
	Cluster, From, To uint64
	Membership        Membership
	// Empty says that the dialler holds no state, so it only repeats what it was told.
	Empty bool `json:",omitempty"`
	// Live says that its cluster is new, or that it knows a leader.
	Live bool `json:",omitempty"`
	// Pulse goes with a Live that rests on a leader.
	Pulse *Pulse `json:",omitempty"`
	// Heard is the incarnation that last replied to the dialler as replica To. A greeting that names the process which
	// gets it was made in that one's time, however long a relay has held it. v0.8.0 leaves it out.
	Heard *uint64 `json:",omitempty"`
	Side
}

// Pulse shows how fresh a replica's knowledge of a leader is. One that has been frozen still knows a leader that is long gone.
type Pulse struct {
	// Incarnation is the process whose clock this is.
	Incarnation uint64 `json:",omitempty"`
	// Now is its clock, and ConfirmedAt when it sent the last request that a leader answered with a majority behind it.
	Now, ConfirmedAt int
}

// Greeting returns this replica's to another. It may be called outside Do, though not during it.
func (c *Core) Greeting(to uint64) Greeting {
	snapshot := c.snapshots.current
	isNew := snapshot.Term <= foundingTerm && c.raft.log.last.Index <= snapshot.Index
	g := Greeting{
		Cluster: c.identity.Cluster, From: c.identity.ID, To: to, Membership: c.members.newest,
		Empty: snapshot.Index == 0, Live: isNew || c.raft.hasLeader(), Side: c.Side(), Heard: new(c.heard[to]),
	}
	if g.Live && !isNew {
		g.Pulse = &Pulse{Incarnation: c.incarnation, Now: c.clock.now, ConfirmedAt: c.reads.confirmedAt}
	}
	return g
}

// Hear follows each reply to a greeting, even one that refuses it.
func (c *Core) Hear(id, incarnation uint64) { c.heard[id] = incarnation }

// Greeter returns the member that a greeting claims to come from, by the newest membership that has it.
func (c *Core) Greeter(g Greeting) (Member, bool) {
	claimed, listed := g.Membership.Member(g.From)
	own, known := c.members.newest.Member(g.From)
	sameHistory := g.Cluster == c.identity.Cluster && slices.Equal(g.Forks, c.identity.Forks)
	if known && sameHistory && (!listed || g.Membership.Version <= c.members.newest.Version) {
		return own, true
	}
	return claimed, listed
}

// Handshake checks a new connection. A replica with an empty folder becomes the one that is expected, but only on trial:
// after a crash of all, no dialler can show that it is current until the empty one has answered. See claimedInError.
func (c *Core) Handshake(g Greeting) error {
	cluster, id := g.Cluster, g.To
	c.noteFirstPulse(g)
	switch own := c.identity; {
	case cluster == 0 || id == 0:
		return Refused("the handshake names no cluster or no replica")
	case own.ID == 0 && own.seeded:
		return Refused("this replica holds restored state, and waits for `quarry init` to found a new cluster on it")
	case own.ID == 0:
		if err := c.checkOffer(g); err != nil {
			c.noteDeclined(g, err)
			return err
		}
		if err := c.join(c.addressee(g)); err != nil {
			return err
		}
	case c.claimedInError(g):
		return c.reclaim(g)
	case own.Cluster != cluster:
		return Refused("its data folder belongs to cluster %d, not %d", own.Cluster, cluster)
	case own.ID != id:
		return Refused("its data folder belongs to replica %d, not %d", own.ID, id)
	case !slices.Equal(g.Forks, own.Forks):
		return c.refuseOtherSide(g)
	}
	c.members.learn(g.Membership)
	if member, ok := g.Membership.Member(g.From); ok && c.members.newest.Removed(g.From) {
		// It must be told, or it would wait for members that have forgotten its address.
		c.members.addPeer(member)
	}
	return nil
}

func (c *Core) addressee(g Greeting) identity {
	return identity{Cluster: g.Cluster, ID: g.To, Claimed: g.Membership.Version, Follows: c.memberFile.record.Load().Cluster, Unserved: true, Forks: g.Forks}
}

// checkOffer refuses an ID for an empty folder from a dialler that is known to be out of date.
func (c *Core) checkOffer(g Greeting) error {
	served, remembered := c.memberFile.record.Load(), c.memberFile.membersOf(g.Cluster, g.Forks)
	removed := func(id uint64) bool { return g.Membership.Removed(id) || remembered.Removed(id) }
	switch {
	case removed(g.To):
		return Refused("this is an empty replica, not the removed replica %d", g.To)
	case removed(g.From) || g.Empty:
		return Refused("this is an empty replica, and takes no ID from one that was removed or is empty too")
	case !g.Live && served.judge(identity{Cluster: g.Cluster, ID: g.To}, 0, 0) == foreign:
		// Its answer could bring back a cluster that has been given up.
		return Refused("this empty replica last served cluster %d, and joins no other that is not known to serve: if it should, stop it, delete %s and start it again", served.Cluster, c.memberFile.file)
	case !c.provesLive(g) && len(g.Membership.Voters()) > 2 && (served.Cluster != g.Cluster || served.ID != g.To):
		// It may have been the only witness that these members were replaced. In a pair, obstacleIn asks for as much.
		return errNotServing
	}
	return nil
}

// isRecent reports whether a greeting was made after this process had started.
func (c *Core) isRecent(g Greeting) bool { return g.Heard == nil || *g.Heard == c.incarnation }

// noteFirstPulse keeps, on an empty replica, the earliest clock that each dialler has shown it.
func (c *Core) noteFirstPulse(g Greeting) {
	if g.Pulse == nil || !c.isEmpty() || !c.isRecent(g) {
		return
	}
	if first, known := c.firstPulses[diallerOf(g)]; !known || g.Pulse.Now < first {
		c.firstPulses[diallerOf(g)] = g.Pulse.Now
	}
}

func (c *Core) isEmpty() bool { return c.identity.ID == 0 || c.raft.log.last.Index == 0 }

// provesLive reports whether the dialler's cluster has been new, or has had a majority, since this process started.
func (c *Core) provesLive(g Greeting) bool {
	if !g.Live || !c.isRecent(g) {
		return false
	}
	if g.Pulse == nil {
		return true
	}
	first, known := c.firstPulses[diallerOf(g)]
	return known && g.Pulse.ConfirmedAt > first
}

type dialler struct{ cluster, id, incarnation uint64 }

func diallerOf(g Greeting) dialler { return dialler{g.Cluster, g.From, g.Pulse.Incarnation} }

var errNotServing = Refused("this empty replica has no member file of that cluster, and joins it only once it serves")

// declinedOffer is the last greeting of a cluster that this empty replica will join once it serves.
type declinedOffer struct {
	cluster, id uint64
	until       int
}

func (c *Core) noteDeclined(g Greeting, refusal error) {
	if errors.Is(refusal, errNotServing) {
		c.declined = declinedOffer{cluster: g.Cluster, id: g.To, until: c.clock.now + attemptTicks}
	}
}

// awaitedBy says which cluster still calls this empty replica, or is "".
func (c *Core) awaitedBy() string {
	if c.clock.now >= c.declined.until {
		return ""
	}
	return fmt.Sprintf("cluster %d has its replica %d at this address, and refills it once it serves: without its member file it cannot help with that, "+
		"so follow what `quarry status` says of the others. If half of its voters or more have lost their folders, stop every replica, and found a new cluster with %s "+
		"on the folder that has the most", c.declined.cluster, c.declined.id, recoverCommand)
}

// claimedInError reports whether this replica still holds nothing, and should take the greeting's ID in place of its own.
// That may be from an older membership, a history that has been given up, or a cluster that has had its time and completed no round.
func (c *Core) claimedInError(g Greeting) bool {
	if _, member := g.Membership.Member(g.To); !member || c.raft.log.last.Index != 0 || c.checkOffer(g) != nil {
		return false
	}
	if g.Cluster != c.identity.Cluster {
		return !c.recovery.answered && c.clock.since(c.joinedAt) >= attemptTicks
	}
	newer := g.Membership.Version > c.identity.Claimed && g.Membership.Version >= c.members.newest.Version
	renumbered := newer && g.To != c.identity.ID && slices.Equal(g.Forks, c.identity.Forks)
	return renumbered || g.Forks.descendFrom(c.identity.Forks)
}

// ErrReopen stops an empty replica that has taken another ID. The caller must open it again.
var ErrReopen = errors.New("this empty replica starts again as another member")

// reclaim takes the ID that the greeting expects. The replica is opened again, empty.
func (c *Core) reclaim(g Greeting) error {
	c.config.Logger.Warn("this empty replica was taken for an earlier member at its address; starting again", "was", c.identity.ID, "replica", g.To)
	c.Stop(cmp.Or(c.identity.save(c.addressee(g)), ErrReopen))
	return Refused("it is starting again, as replica %d", g.To)
}

func (c *Core) join(id identity) error {
	c.joinedAt = c.clock.now
	err := c.identity.save(id)
	if err == nil {
		err = c.startRaft()
	}
	if err != nil {
		c.Stop(err)
		return err
	}
	c.config.Logger.Info("joined a cluster", "cluster", id.Cluster, "replica", id.ID)
	return nil
}
