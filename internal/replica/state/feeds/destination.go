package feeds

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// unnamedDestination stands for that of a subscriber which gives none. It is even, so it is no other's.
const unnamedDestination = 2

// destination returns where a subscription's changes go, if a save of it is taken.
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
	case last == 0 || last == unnamedDestination:
		return last, nil
	case shared && raisesPart(given, old):
		return 0, refusal.Invalid.Because("sinks send the subscription %q to one destination, and this worker names none, so that would lack its changes: "+
			"if it is a sink, upgrade it, and otherwise create another subscription for it", old.GetName())
	case !shared && given.GetCheckpoint() > old.GetCheckpoint():
		return unnamedDestination, nil
	default:
		return last, nil
	}
}

func raisesPart(given, old *quarryv1.Subscription) bool {
	return slices.ContainsFunc(old.GetParts(), func(p *part) bool {
		return p.GetFencingToken() == given.GetFencingToken() && given.GetCheckpoint() > p.GetCheckpoint()
	})
}

// rewindParts takes every part back to the subscription's checkpoint if the destination changes, since the new one lacks
// what they had sent beyond it. They keep their places if the changes after that checkpoint are gone.
func (t *Table) rewindParts(old, saved *quarryv1.Subscription) {
	if old.GetDestination() == 0 || old.GetDestination() == saved.GetDestination() || region.Timestamp(saved.GetCheckpoint()) < t.Retention {
		return
	}
	for _, p := range saved.GetParts() {
		p.Checkpoint = saved.GetCheckpoint()
	}
}
