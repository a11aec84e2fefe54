package regiontree

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/region"
)

// ruling is a verdict with its grounds. With more than four fields the compiler would keep it in
// memory, which costs a heartbeat more than judging it does.
type ruling struct {
	verdict region.Verdict
	// obstacle is the span that makes a report Outdated, if there is one.
	obstacle uint32
	// cause is what makes a report Invalid.
	cause  error
	effect effect
}

// effect is how a report changes the map. A repeat is Saved and has none.
type effect uint8

const (
	inPlace effect = iota + 1
	reshapes
)

func outdatedBy(slot uint32) ruling { return ruling{verdict: region.Outdated, obstacle: slot} }

func invalid(cause error) ruling { return ruling{verdict: region.Invalid, cause: cause} }

func savedUnless(cause error, change effect) ruling {
	if cause != nil {
		return invalid(cause)
	}
	return ruling{verdict: region.Saved, effect: change}
}

// judge rules on a report without changing the map. own is the slot that holds its ID, or 0.
func (t *Tree) judge(r *region.Report, own uint32) ruling {
	held := t.records.At(own)
	switch {
	case t.predatesReset(r, own):
		return ruling{verdict: region.SendInFull}
	case own != 0 && r.Epoch.Version < held.version:
		return outdatedBy(own)
	case own != 0 && r.Epoch.Version == held.version:
		return t.judgeInPlace(r, own, held)
	case r.Short:
		return ruling{verdict: region.SendInFull}
	default:
		return t.judgeReshape(r, own)
	}
}

// judgeInPlace rules on a report of a region at the version that the map holds.
func (t *Tree) judgeInPlace(r *region.Report, own uint32, held *record) ruling {
	order := cmp.Compare(r.Epoch.ConfVer, held.confVer)
	sameEpoch := order == 0
	if sameEpoch {
		order = cmp.Or(cmp.Compare(r.Term, held.term), cmp.Compare(r.Counter, held.counter))
	}
	switch {
	case order < 0:
		return outdatedBy(own)
	case r.Short && !sameEpoch:
		return ruling{verdict: region.SendInFull}
	case r.Short && r.Term != held.term && t.resetSince(r, own):
		// Its sender gives no position, and can show that it still runs only by answering this.
		return ruling{verdict: region.SendInFull}
	case r.Short && t.leaderOf(held) != r.Leader && !slices.Contains(t.peersOf(held), r.Leader):
		return invalid(fmt.Errorf("the leader, store %d, is not among the peers %v", r.Leader, t.peersOf(held)))
	case r.Short && r.Roles != nil && r.Roles.Validate(r.Leader, t.peersOf(held)) != nil:
		return invalid(r.Roles.Validate(r.Leader, t.peersOf(held)))
	case !r.Short && !t.hasRange(own, r.Range):
		return invalid(fmt.Errorf("region %d has another range at version %d: a change of range must raise the version", r.ID, held.version))
	case !r.Short && sameEpoch && !sameStores(t.peersOf(held), r.Peers):
		return invalid(fmt.Errorf("region %d has the peers %v at conf_ver %d: a change of peers must raise conf_ver",
			r.ID, t.peersOf(held), held.confVer))
	case order == 0 && (r.Counter == 0 && t.rules >= Rules5 || held.heard.millis() == 0 || t.rules >= Rules7 && held.heard.wasReset()) && t.repeats(r, held):
		// This is all that an idle region sends if its store has no counter. And any report confirms a region, and ends the mark of a reset.
		return ruling{verdict: region.Saved, effect: inPlace}
	case order == 0 && (t.rules == Rules1 || t.repeats(r, held)):
		return ruling{verdict: region.Saved}
	case order == 0 && r.Leader != t.leaderOf(held):
		return invalid(fmt.Errorf("region %d is led by store %d in term %d: a change of leader must raise the term", r.ID, t.leaderOf(held), r.Term))
	case t.rules >= Rules5 && sameEpoch && r.Term == held.term && r.Leader != t.leaderOf(held):
		// Whatever their counters, a term has one leader.
		return outdatedBy(own)
	case order == 0 && r.Counter != 0 && !t.sameRoles(r, held):
		return invalid(fmt.Errorf("region %d has other learners or lagging peers at counter %d: a change of roles must raise the counter", r.ID, r.Counter))
	case order == 0 && r.Counter != 0:
		// Saving it would let a late repeat of the other report undo it. A store that leaves its counter
		// at 0 has asked for no order, so there the last to arrive counts.
		return invalid(fmt.Errorf("region %d has %d bytes and %d keys at counter %d: a change of size must raise the counter",
			r.ID, held.bytes, held.keys, r.Counter))
	case (!sameEpoch || r.Term != held.term) && !held.heard.wasReset() && t.isRevoked(r, own) && !t.insists(r):
		return outdatedBy(own)
	case t.overflows(r, held, t.total.Bytes-held.bytes, t.total.Keys-held.keys) && t.overflowsExactly(r, own, false):
		return invalid(errOverflow)
	case t.rules >= Rules2 && (!sameEpoch || isLarge(r.Bytes, r.Keys)):
		return savedUnless(t.checkGrowth(r, held), inPlace)
	default:
		return ruling{verdict: region.Saved, effect: inPlace}
	}
}

// repeats reports whether held has the leader, the size and the roles that r gives.
func (t *Tree) repeats(r *region.Report, held *record) bool {
	return r.Leader == t.leaderOf(held) && (r.Unmeasured || r.Bytes == held.bytes && r.Keys == held.keys) && t.sameRoles(r, held)
}

// judgeReshape rules on a full report of a new ID or a higher version. Its version must be above
// that of every region it would replace, the floor of every gap it would fill, and the version at
// which its ID last left the map. It leaves the spans concerned in t.overlap.
func (t *Tree) judgeReshape(r *region.Report, own uint32) ruling {
	if obstacle := t.survey(r, own); obstacle != 0 {
		return outdatedBy(obstacle)
	}
	return t.judgeOverlap(r, own)
}

// judgeOverlap is judgeReshape after a survey that met no obstacle.
func (t *Tree) judgeOverlap(r *region.Report, own uint32) ruling {
	o, held := &t.overlap, t.records.At(own)
	switch {
	case own == 0 && r.Epoch.Version <= t.tombstones.lastVersion(r.ID) && !t.resetExcuses(r) && !t.pardoned(r):
		return outdatedBy(0)
	case t.isRevoked(r, own) && !t.isUnsettled(r.Range) && !t.insists(r):
		return outdatedBy(own)
	case t.overflows(r, held, t.total.Bytes-held.bytes, t.total.Keys-held.keys) && t.overflowsExactly(r, own, true):
		return invalid(errOverflow)
	case t.rules >= Rules2:
		return savedUnless(cmp.Or(t.checkVersion(r, o.highest), t.checkGrowth(r, held), t.priceGrowth(r, own)), reshapes)
	default:
		return ruling{verdict: region.Saved, effect: reshapes}
	}
}

var errOverflow = errors.New("the size would overflow the map's 64-bit total of bytes or keys")

// overflows reports whether r's size is too much on top of the rest of the map. Every other sum
// is a part of the total, so none can wrap while the total does not. The total includes what has yet
// to be swept, which differs between replicas: only overflowsExactly may refuse a report.
//
// From Rules7 on, a large region grows only within half of the total. The rest is for the others, which are then
// never refused for their size. A client counts on that when it sends only the latest of a region's heartbeats.
func (t *Tree) overflows(r *region.Report, held *record, restBytes, restKeys uint64) bool {
	limit := uint64(math.MaxUint64)
	if isLarge(r.Bytes, r.Keys) && t.rules >= Rules7 && !t.admitted && (r.Bytes > held.bytes || r.Keys > held.keys) {
		limit /= 2
	}
	return !r.Unmeasured && (r.Bytes > limit-min(limit, restBytes) || r.Keys > limit-min(limit, restKeys))
}

// overflowsExactly is overflows without the regions that have been detached or that r replaces. It
// visits them all, but from Rules2 on it takes hundreds of lying stores to bring the total this far.
func (t *Tree) overflowsExactly(r *region.Report, own uint32, replaces bool) bool {
	t.sweepDownTo(0)
	c, rest := &t.cursor, t.total.Minus(t.records.At(own).weight())
	for more := replaces && c.SeekLE(&t.order.View, r.Range.Start); more; more = c.Next() && r.Range.EndsAfter(c.Key) {
		t.visits++
		if c.Slot != own {
			rest = rest.Minus(t.records.At(c.Slot).weight())
		}
	}
	return t.overflows(r, t.records.At(own), rest.Bytes, rest.Keys)
}

func (t *Tree) hasRange(slot uint32, r region.Range) bool {
	c := &t.cursor
	c.Find(&t.order.View, t.records.At(slot).leaf, slot)
	if !bytes.Equal(c.Key, r.Start) {
		return false
	}
	if !c.Next() {
		return len(r.End) == 0
	}
	return bytes.Equal(c.Key, r.End)
}

// reportName tells apart the reports of one log entry.
type reportName struct {
	id, leader, term, counter uint64
	epoch                     region.Epoch
}

func nameOf(r *region.Report) reportName {
	return reportName{id: r.ID, leader: r.Leader, term: r.Term, counter: r.Counter, epoch: r.Epoch}
}

// Explain gives the grounds of a verdict passed in the current entry: for an Outdated report the
// span that the map holds against it, which is lent until the tree's next call, and for an Invalid one the cause. If only the
// tombstone of a departed ID stands against a report, the span is a gap over the report's range whose
// floor is the version that the ID must exceed. A short report has no range, so it must have passed Amend.
func (t *Tree) Explain(r *region.Report, verdict region.Verdict) (held region.Span, cause error) {
	if verdict == region.Invalid {
		return held, t.invalid[nameOf(r)]
	}
	if verdict != region.Outdated {
		return held, nil
	}
	own := t.slotOf(r.ID)
	if obstacle := cmp.Or(t.judge(r, own).obstacle, own); obstacle != 0 {
		t.lendSpan(obstacle, &held)
	} else {
		held.Range, held.Epoch.Version = r.Range.Clone(), max(t.tombstones.lastVersion(r.ID), r.Epoch.Version*bit(t.isRevoked(r, 0)))
	}
	return held, nil
}

// Amend returns the verdict to answer with, once later reports of the entry have been applied. If one of those took
// the region of a short report that was Outdated, only its keys can tell what holds them now.
func (t *Tree) Amend(r *region.Report, verdict region.Verdict) region.Verdict {
	if verdict == region.Outdated && r.Short && t.slotOf(r.ID) == 0 {
		return region.SendInFull
	}
	return verdict
}
