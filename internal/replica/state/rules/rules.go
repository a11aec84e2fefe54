// Package rules has what the tables of the replicated state have in common: versions, the step in which a command
// runs, the sections of a snapshot, and shared limits.
//
// A table takes no lock. The machine holds one around its commands and its readers. Whatever a command does must
// follow from the table, the step and the payload alone.
package rules

import (
	"fmt"
	"math"
	"time"

	"quarry.example/quarry/region"
)

// Version is a cluster version: the commands and rules that every replica applies the log with.
//
// The leader writes into each entry the newest version that every member's binary knows, and the
// version in force is the highest in the log so far. So all replicas change rules at one position,
// and an old log is replayed under the rules that it was written for.
type Version uint8

// The versions. Each is also the format of the entries and snapshots written under it.
const (
	Version1 Version = 1 + iota
	Version2
	Version3
	Version4
	Version5
	Version6
	Version7
	Version8
	Version9
	// LastLegacy is the last version whose entries have handlers of their own. Later ones share today's, which ask for the version.
	LastLegacy = Version6
	// OldestLive is the first version under which this binary writes entries, and the least that another replica must know.
	OldestLive = Version8
	// Newest is the last version that this binary knows.
	Newest = Version9
)

// Check refuses a format that this binary cannot read.
func (v Version) Check() error {
	if v < Version1 || v > Newest {
		return fmt.Errorf("it has format %d, and this version of Quarry reads formats %d to %d", v, Version1, Newest)
	}
	return nil
}

// Kind says what a command does. The values are stored in the log.
type Kind uint8

// Step is what the commands of one entry have in common.
type Step struct {
	Position uint64
	// Rank orders registrations, and resumes of subscriptions, across the forced recoveries of version 5.
	Rank uint64
	// Version is the cluster version in force.
	Version Version
	// Now is the leader's clock, in Unix milliseconds.
	Now int64
	// Timestamp is set for the commands that need "now" as a timestamp.
	Timestamp region.Timestamp
}

// TickPeriod is how long the cluster must have had a leader since the last tick before another is proposed.
//
// Uptime is the sum of the periods in the log, in milliseconds. Expiry, retention and stores' leases
// are measured in it, so that neither a wrong wall clock nor an outage counts.
const TickPeriod = time.Second

// TickMillis is TickPeriod in uptime.
const TickMillis = int64(TickPeriod / time.Millisecond)

// UnknownStore is the cause for refusing what names a store that does not exist.
func UnknownStore(id uint64) error {
	return fmt.Errorf("store %d is not registered, or has been removed", id)
}

// Add saturates, since clocks and operators can give any number.
func Add(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
