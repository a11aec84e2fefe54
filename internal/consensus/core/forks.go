package core

import (
	"errors"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// Releases up to cluster version 5 could force a recovery, which forked the log under one cluster ID: the
// same term and index then name different entries on the two sides. Nothing forks any more, but folders
// with such a past still open. This file keeps the sides apart. journal/vouching.md has the cases.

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

// refuseOtherSide refuses a replica with other forks. If those have served, this one stops for good,
// even with a leader: it may be among a majority of members whose addition was lost.
func (c *Core) refuseOtherSide(g Greeting) error {
	if g.ForkServed && g.Forks.descendFrom(c.identity.Forks) && !c.recovery.savingIdentity() {
		givenUp := c.identity.identity
		givenUp.GivenUpFor = g.Forks
		c.Stop(errors.Join(errGivenUp, c.identity.save(givenUp)))
	}
	return Refused("a forced recovery has parted replicas %d and %d: stop the one whose history was given up, "+
		"move its data folder away, and start it with an empty one", g.From, g.To)
}
