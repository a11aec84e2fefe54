package feeds

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// rangeBytes is about what each of a subscription's ranges takes, beside its keys.
const rangeBytes = 96

// TakesOver reports whether a save is the first of a subscriber, or a worker's.
func TakesOver(request *quarryv1.SaveSubscriptionRequest) bool {
	return request.GetResumeToken() != 0 || request.GetWorker() != nil
}

// draftScope gives saved its ranges, and whether it has previous values. old is nil for a new subscription.
func draftScope(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) error {
	given := request.GetSubscription()
	if old == nil {
		saved.PreviousValues = given.GetPreviousValues()
		return draftRanges(given, saved)
	}
	saved.Ranges, saved.PreviousValues = old.GetRanges(), old.GetPreviousValues()
	switch named := len(given.GetRanges()) > 0; {
	case named && !slices.EqualFunc(wire.KeysOf(given), wire.KeysOf(old), region.Range.Equal):
		return refusal.Invalid.Because("the subscription %q has the range that was given, but other ranges within it: use another name for other keys", old.GetName())
	case given.GetPreviousValues() && !old.GetPreviousValues():
		return refusal.Invalid.Because("the subscription %q was created without previous values", old.GetName())
	case TakesOver(request) && (!named && len(old.GetRanges()) > 0 || given.GetPreviousValues() != old.GetPreviousValues()):
		return refusal.Invalid.Because("the subscription %q has several ranges or previous values, which this subscriber may not heed: "+
			"upgrade it, or over gRPC repeat the subscription's ranges and previous_values", old.GetName())
	default:
		return nil
	}
}

// draftRanges is for a new subscription that has its range and parts.
func draftRanges(given, saved *quarryv1.Subscription) error {
	if len(given.GetRanges()) == 0 {
		return nil
	}
	ranges := wire.KeysOf(given)
	if len(ranges) < 2 || len(ranges) > region.MaxRanges || slices.ContainsFunc(ranges, func(r region.Range) bool { return r.Validate() != nil }) ||
		!slices.EqualFunc(ranges, keymap.Union(ranges), region.Range.Equal) || !keymap.Hull(ranges).Equal(wire.RangeFromProto(saved.GetRange())) {
		return refusal.Invalid.Because("a subscription's ranges are 2 to %d, in order and apart, and reach from the start of its range to the end", region.MaxRanges)
	}
	for _, p := range saved.GetParts() {
		if start := p.GetRange().GetStart(); !slices.ContainsFunc(ranges, func(r region.Range) bool { return r.Contains(start) }) {
			return refusal.Invalid.Because("a part starts at %.64q, which is in none of the subscription's ranges", start)
		}
	}
	for _, keys := range ranges {
		saved.Ranges = append(saved.Ranges, wire.RangeToProto(keys))
	}
	return nil
}
