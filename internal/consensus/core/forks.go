package core

import (
	"errors"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// Releases up to cluster version 5 could force a recovery, which forked the log under one cluster ID: the
// same term and index then name different entries on the two sides. Nothing forks any more, but folders
// with such a past still open. This file keeps the sides apart. journal/consensus/vouching.md has the cases.

// fork is one forced recovery.
type fork struct {
	// ID is random.
	ID uint64
	// Term is above those of the entries before the fork, and below those after it.
	Term uint64
	// Base is the end of the log that it went on from.
	Base wal.Position
}

// forks are those that a history has been through, oldest first.
type forks []fork

func (f forks) last() fork {
	if len(f) == 0 {
		return fork{}
	}
	return f[len(f)-1]
}

func (f forks) descendFrom(other forks) bool {
	return len(f) > len(other) && slices.Equal(f[:len(other)], other)
}

var errGivenUp = errors.New("a forced recovery has given up the history in this data folder: move the folder away and start again " +
	"with an empty one. The other replicas refill it, or `quarry member add` does if it is no longer a member")

const unfinishedFork = "an earlier release began a forced recovery and did not finish it: run that release on every replica until they serve, " +
	"or stop them all and found a new cluster with " + recoverCommand

// forkCheck holds a replica back until its state has allowed for what the last fork lost.
type forkCheck struct {
	identity   *identityStore
	allowedFor func(fork uint64) bool
	passed     bool
}

func (f *forkCheck) done() bool {
	if last := f.identity.Forks.last().ID; last != 0 && !f.passed {
		f.passed = f.allowedFor(last)
		return f.passed
	}
	return true
}

// Side says which side of the forks a replica is on.
type Side struct {
	Forks forks `json:"Lineage"`
	// ForkServed says that the state has allowed for the last of the Forks.
	ForkServed bool `json:",omitempty"`
}

// Side returns this replica's. It may be called outside Do, though not during it.
func (c *Core) Side() Side {
	return Side{Forks: c.identity.Forks, ForkServed: len(c.identity.Forks) > 0 && c.forkCheck.done()}
}

// Meet takes the side of another replica of this cluster, whichever has called. If that has given this history up and
// has served, this one stops for good, even with a leader: it may be among a majority of members whose addition was lost.
func (c *Core) Meet(other Side) {
	// An empty replica has no history, and changes sides when it is greeted.
	if other.ForkServed && other.Forks.descendFrom(c.identity.Forks) && c.raft.log.last.Index != 0 && !c.recovery.savingIdentity() {
		givenUp := c.identity.identity
		givenUp.GivenUpFor = other.Forks
		c.Stop(errors.Join(errGivenUp, c.identity.save(givenUp)))
	}
}

// refuseOtherSide refuses a replica with other forks.
func (c *Core) refuseOtherSide(g Greeting) error {
	c.Meet(g.Side)
	return Refused("a forced recovery has parted replicas %d and %d: stop the one whose history was given up, "+
		"move its data folder away, and start it with an empty one", g.From, g.To)
}
