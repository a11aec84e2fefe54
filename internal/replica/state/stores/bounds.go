package stores

import (
	"fmt"
	"math"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// maxLead is how far ahead a store's numbers may be even if they move no counter. Before version 8 they could move one so far.
	maxLead = time.Hour
	// maxFloorLead is how far the operator can. Any more can only be a slip.
	maxFloorLead = 10 * 365 * 24 * time.Hour
)

// bounds is what is kept of the numbers that stores say they have used.
type bounds struct {
	// accepted is the highest floor that the operator has accepted.
	accepted region.Timestamp
	// aheadStore is the last that a closed cluster refused for its bounds, or 0, and ahead those of them that were too far ahead.
	aheadStore uint64
	ahead      counters.Floors
}

// passBounds moves the counters past what a store used before it came to this cluster. Later bounds cover only numbers
// that this cluster has handed out, and passing those would run the counters ahead by the rounding of each store that starts.
func (t *Table) passBounds(at rules.Step, id uint64, used counters.Floors) error {
	// A closed cluster may be shown another folder of the store.
	s := t.byID[id]
	counts := t.gate.closed || s == nil || !s.bounded
	// So may an open one, if the store gives no marks. No rounding explains these.
	counts = counts || s.returned && (used.ID > t.counters.LastID || used.Timestamp > counters.Later(max(t.counters.LastTimestamp, counters.TimestampAt(at.Now)), counters.MaxSlack))
	furthest := max(counters.Later(max(counters.TimestampAt(at.Now), t.gate.accepted), maxLead), t.counters.LastTimestamp)
	if !counts {
		furthest = max(furthest, counters.Later(t.counters.LastTimestamp, counters.MaxSlack))
	}
	var ahead counters.Floors
	if used.Timestamp > furthest {
		ahead.Timestamp = used.Timestamp
	}
	if used.ID > max(t.counters.LastID, counters.UsualIDFloor(at.Now+maxLead.Milliseconds())) {
		ahead.ID = used.ID
	}
	howFar := "over an hour"
	if at.Version >= rules.Version8 {
		howFar = "too far"
		if counts {
			ahead = t.counters.OutOfReach(used, t.gate.accepted, t.feeds.Uptime, at.Now)
		}
		// To a restored cluster any higher ID shows that the lost one had jumped, and following it is a jump too.
		if ahead.ID != 0 || t.gate.backedUp != 0 && used.ID > t.counters.LastID {
			ahead.ID = t.afterJump(at, used.ID)
		}
	}
	if ahead != (counters.Floors{}) {
		return t.refuseBounds(id, howFar, ahead)
	}
	if counts {
		if wait := t.counters.WaitForID(used.ID, at.Now); wait > 0 && at.Version >= rules.Version8 {
			return refusal.Unavailable.Because("store %d's highest region ID is further ahead than a restore allows for: it can register in %v", id, wait)
		}
		if wait, must := t.counters.WaitForFloor(used.Timestamp, t.gate.accepted, t.feeds.Uptime, at.Now); must {
			// The wait is longer than the slack only if the floor is far ahead of the clock.
			if at.Version >= rules.Version7 && t.gate.closed && wait > counters.MaxSlack {
				t.gate.aheadStore, t.gate.ahead = id, counters.Floors{Timestamp: used.Timestamp}
			}
			return refusal.Unavailable.Because("store %d's highest timestamp is further ahead than a restore allows for: it can register in %v, "+
				"or at once after `quarry raise-floors%s`", id, wait, floorFlags(counters.Floors{Timestamp: used.Timestamp}))
		}
		t.pass(used)
	}
	if t.gate.aheadStore == id {
		t.gate.aheadStore = 0
	}
	return nil
}

// passJump is for a folder that has seen an ID above the restore's floor. The lost cluster may have gone on from there,
// after the folder's last roll.
func (t *Table) passJump(at rules.Step, seen uint64) {
	if seen >= t.counters.LastID && t.gate.backedUp != 0 {
		t.pass(counters.Floors{ID: t.afterJump(at, seen)})
	}
}

// afterJump returns an ID above any that a lost cluster can have handed out since it came to seen.
func (t *Table) afterJump(at rules.Step, seen uint64) uint64 {
	if t.gate.backedUp == 0 {
		return seen
	}
	return counters.IDFloorAbove(seen, max(at.Now-t.gate.backedUp, 0)+counters.ClockMargin.Milliseconds())
}

func (t *Table) pass(floors counters.Floors) {
	if t.counters.Pass(floors); t.gate.closed {
		t.feeds.RestoredAt = t.counters.LastTimestamp
	}
}

// refuseBounds has the store try again if the cluster is closed, since the operator is at hand then.
func (t *Table) refuseBounds(id uint64, howFar string, ahead counters.Floors) error {
	reason := refusal.Invalid
	if t.gate.closed {
		reason, t.gate.aheadStore, t.gate.ahead = refusal.NotReady, id, ahead
	}
	return reason.Because("%s", advise(id, howFar, ahead))
}

// AheadAdvice says what to do about a store whose bounds are too far ahead.
func AheadAdvice(id uint64, ahead counters.Floors) string { return advise(id, "too far", ahead) }

func advise(id uint64, howFar string, ahead counters.Floors) string {
	return fmt.Sprintf("store %d has used a number that was never handed out here, and is %s ahead: if the store is right, accept that for good with `quarry raise-floors%s`", id, howFar, floorFlags(ahead))
}

func floorFlags(ahead counters.Floors) (flags string) {
	if ahead.Timestamp != 0 {
		flags = " --time-floor " + ahead.Timestamp.Time().Add(time.Second).UTC().Format(time.RFC3339)
	}
	if ahead.ID != 0 {
		flags += fmt.Sprint(" --id-floor ", ahead.ID)
	}
	return flags
}

// RaiseFloors moves the counters forward on the operator's word.
func (t *Table) RaiseFloors(at rules.Step, request *quarryv1.RaiseFloorsRequest) (*quarryv1.RaiseFloorsResponse, error) {
	floors := counters.Floors{ID: request.GetRegionId(), Timestamp: region.Timestamp(request.GetTimestamp())}
	if floors.ID > math.MaxInt64 || floors.Timestamp > counters.Later(max(counters.TimestampAt(at.Now), t.counters.LastTimestamp), maxFloorLead) {
		return nil, refusal.Invalid.Because("the counters never go back, so a floor must leave half of the IDs, and be at most ten years ahead")
	}
	t.pass(floors)
	t.gate.accepted = max(t.gate.accepted, floors.Timestamp)
	if t.gate.ahead.ID <= t.counters.LastID && t.gate.ahead.Timestamp <= t.counters.LastTimestamp {
		t.gate.aheadStore = 0
	}
	return &quarryv1.RaiseFloorsResponse{}, nil
}
