package storefeed

import (
	"fmt"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// ErrExpired is what a Storage returns, or wraps, when it has discarded a change that it is asked
// for.
const ErrExpired = refusal.Expired

// ExpiredError is ErrExpired for only some of the keys that were asked for, so that the readers of the
// others lose nothing. Keys is the first stretch of them.
type ExpiredError struct{ Keys region.Range }

func (e ExpiredError) Error() string {
	return fmt.Sprintf("the history of the keys from %.64q to %.64q is gone", e.Keys.Start, e.Keys.End)
}

func (ExpiredError) Unwrap() error { return ErrExpired }

// Storage is a node's committed data. It is called from several goroutines at once, with no lock
// of the Store held, and while writes go on.
//
// Both methods stop and return the error if yield returns one. That is how a long read is cut
// into pieces, each a call that begins where the last one stopped. yield copies what it is given. If
// the keys are released during a call, what it yields from then on is ignored.
type Storage interface {
	// History yields the changes to keys that are later than after and no later than through, in
	// key order and each key's oldest first. It yields all those committed before the call, and
	// never a change without the ones before it on the same key. It may yield the change of a write
	// that is stamped and not yet durable, which the Store leaves out.
	//
	// A feed server that starts causes a call for each range that the store owns, and most of
	// them have nothing to yield. That case should be quick.
	History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error

	// Contents yields, in key order, each key's newest change at or before at, unless that is a
	// delete.
	Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error
}
