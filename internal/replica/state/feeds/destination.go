package feeds

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// unnamedDestination stands for that of a subscriber which gives none. It is even, so it is no other's.
const unnamedDestination = 2

// destination returns where a subscription's changes go, if a save of it is taken.
// A part's save may give none, since an earlier release's sinks share a group during an upgrade.
func (t *Table) destination(given, old *quarryv1.Subscription) (uint64, error) {
	named, last := given.GetDestination(), old.GetDestination()
	shared := t.leases[old.GetName()].flags&leaseShared != 0
	switch {
	case given.GetFencingToken() == 0:
		return last, nil
	case shared && named != 0 && last != 0 && named != last:
		return 0, refusal.Invalid.Because("the other workers of the subscription %q send it to another destination: give them all the same one", old.GetName())
	case named != 0:
		return named, nil
	case !shared && last != 0 && given.GetCheckpoint() > old.GetCheckpoint():
		return unnamedDestination, nil
	default:
		return last, nil
	}
}
