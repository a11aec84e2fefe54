package merge

import (
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
)

// How long a feed waits before it gives a server up, or tries it again. All follow from the servers' own failure timeout.
const (
	// lateAfter is how old a resolved timestamp gets, at most, while all is well: a store's tick and a server's round, with some to spare.
	lateAfter = feedwire.Failure / 10
	// A stream that has given nothing for dryAfter has nothing to lose by a move. Servers may all refuse
	// their keys for as long, as they do until they have seen new shards.
	dryAfter = feedwire.Failure / 3
	// settling is how long a new stream has to catch up.
	settling = 2 * dryAfter
	// PassTerm is how long a server's leave to race lasts.
	PassTerm = feedwire.Failure + settling
	// longestStand bounds the wait for a probe, so that keys which are held everywhere cost the servers little,
	// and for a server that has lost a race.
	longestStand = 4 * settling
	// A server that has failed is passed over until its lease has lapsed, and a slow one for much longer.
	avoidFailed, avoidSlow = 2 * feedwire.Failure, 10 * feedwire.Failure
)

// Rhythms, which a stall of the machine only delays.
const (
	reviewEvery = 200 * time.Millisecond
	// homingEvery is about how often a feed checks that it is on the servers that it would choose now.
	homingEvery = time.Second
	// A search that has tried every server waits half as long as it has lasted, within these.
	shortestPause, longestPause = 20 * time.Millisecond, 500 * time.Millisecond
	// resumePointEvery is the least often that resolved timestamps are asked for, whatever ResolvedEvery is.
	// A piece resumes from the last one, and retention waits only for a point within a second of what was captured.
	resumePointEvery = 500 * time.Millisecond
)
