// Package timeouts says how long a feed server waits before it takes a store, a peer or itself to have failed.
// All of them follow from one failure timeout, so that they keep their proportions. Rhythms and pauses
// between tries are not here, since a stall of the machine only delays those.
package timeouts

import (
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
)

// Set is one server's timeouts.
type Set struct {
	// Failure is how long a store or a peer may be silent before it is given up. Stores and peers
	// speak at least four times a second, however slow their disks.
	Failure time.Duration
	// Detour is that limit for a scan that has another way to its store.
	Detour time.Duration
	// Hedge is how long a relay may wait for a store, or a server for a relay, before the next relay is tried
	// too. Only waiting counts, never a backlog: hedging adds load, and would turn a busy moment into a collapse.
	Hedge time.Duration
	// Prompt is the longest round trip to a relay that is as good as any.
	Prompt time.Duration
	// Stuck is how long a server may go without a seal or a change, or without a word from any store or peer,
	// before it gives way to the others. Only its own running time counts: one that is only busy would pass
	// its overload on, and one that was paused is well again.
	Stuck time.Duration
	// Stranded is how long a server that is cut off keeps a subscriber that gets no further.
	Stranded time.Duration
	// Replicas is how long a question waits for the replicas, before the server looks for another way.
	Replicas time.Duration
	// Unheard is how far behind the map a server may be, and still believe the stores' ticks.
	Unheard time.Duration
}

// Default is the Set of a server that is given none.
var Default = From(feedwire.Failure)

// From returns the timeouts that go with a failure timeout.
func From(failure time.Duration) Set {
	return Set{
		Failure: failure, Detour: failure / 6, Hedge: failure / 6, Prompt: failure / 30, Stuck: failure / 4, Stranded: failure / 3, Replicas: failure / 3,
		Unheard: failure * 10 / 3,
	}
}
