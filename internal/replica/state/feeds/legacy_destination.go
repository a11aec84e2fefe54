package feeds

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// destinationV8 stands for bind at version 8, where only a save with a token gives a destination.
func (t *Table) destinationV8(given, old *quarryv1.Subscription) (uint64, error) {
	named, last := given.GetDestination(), old.GetDestination()
	shared := t.isShared(old)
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
		return 0, namesNoDestination(old.GetName())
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

// rewindPartsV8 stands for rewindParts. They keep their places at a first destination, or if the changes after the checkpoint are gone.
func (t *Table) rewindPartsV8(old, saved *quarryv1.Subscription) {
	if old.GetDestination() == 0 || old.GetDestination() == saved.GetDestination() || region.Timestamp(saved.GetCheckpoint()) < t.Retention {
		return
	}
	for _, p := range saved.GetParts() {
		p.Checkpoint = saved.GetCheckpoint()
	}
}
