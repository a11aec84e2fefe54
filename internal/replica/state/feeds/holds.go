package feeds

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// DefaultMaxHold is a new cluster's. It outlasts the default TTL, and a weekend.
	DefaultMaxHold = 72 * time.Hour
	// newFor is how long a new cluster may run at version 7, until its leader has heard which version each member knows.
	newFor = 3 * rules.TickMillis
	// agePrecision is the part of an age by which it may be counted short.
	agePrecision = 128
)

// holds bounds how long a checkpoint keeps the retention point back, from version 8 on.
type holds struct {
	// limit is 0 if there is none.
	limit int64
	// present has the present timestamp at each tick, back to the retention point, and more thinly with age. It is kept with or
	// without a limit, so that a new one applies to the checkpoints that there are. It begins at version 8, and all ages with it.
	present timeline
}

// EnterVersion8 gives a new cluster its limit. One that is upgraded gets it in EnterVersion9.
func (t *Table) EnterVersion8(from rules.Version) {
	if t.Swept == 0 || from == rules.Version7 && t.Uptime < newFor {
		t.holds.limit = DefaultMaxHold.Milliseconds()
	}
}

// EnterVersion9 gives a limit to a cluster that has none, with which even its oldest checkpoint holds for DefaultMaxHold more.
func (t *Table) EnterVersion9() {
	if t.holds.limit != 0 {
		return
	}
	var oldest int64
	t.subscriptions.Scan(func(_ string, s *quarryv1.Subscription) bool {
		if !s.GetHistoryExpired() || len(s.GetParts()) > 0 {
			oldest = max(oldest, t.age(region.Timestamp(s.GetCheckpoint())))
		}
		return true
	})
	t.holds.limit = (DefaultMaxHold + (time.Duration(oldest) * time.Millisecond).Round(time.Hour)).Milliseconds()
}

// sampleHolds follows the advance of a tick.
func (t *Table) sampleHolds(s rules.Step) {
	l := t.holds.present
	if t.Closed() {
		// No checkpoint can move, so this time does not count.
		for i := range l {
			l[i].uptime += rules.TickMillis
		}
		return
	}
	l = append(l, sample{t.Uptime, s.Timestamp})
	kept := l[:0]
	for i, one := range l {
		crowded := len(kept) > 0 && i+1 < len(l) && (l[i+1].uptime-kept[len(kept)-1].uptime)*agePrecision <= t.Uptime-l[i+1].uptime
		if one.timestamp >= t.Retention && !crowded || i+1 == len(l) {
			kept = append(kept, one)
		}
	}
	t.holds.present = kept
}

// age returns how long ago, at the least, a later timestamp had been reached.
func (t *Table) age(ts region.Timestamp) int64 {
	l := t.holds.present
	if at := sort.Search(len(l), func(i int) bool { return l[i].timestamp > ts }); at < len(l) {
		return t.Uptime - l[at].uptime
	}
	return 0
}

// passed returns the timestamp before which a checkpoint has lost its history. Up to version 7 only its subscriber could say so.
func (t *Table) passed() region.Timestamp {
	if len(t.holds.present) == 0 {
		return 0
	}
	return t.Retention
}

// oldestHold returns the earliest checkpoint that would still hold the retention point, with this limit and window.
func (t *Table) oldestHold(limit, window int64) region.Timestamp {
	if limit == 0 {
		return t.passed()
	}
	return max(t.passed(), t.holds.present.at(t.Uptime-max(limit, window)))
}

// checkNoneExpires refuses a limit and a window with which a checkpoint would at once stop holding the retention point.
func (t *Table) checkNoneExpires(limit, window int64, advice string) error {
	const mostNamed = 3
	was, would := t.oldestHold(t.holds.limit, t.Window), t.oldestHold(limit, window)
	var names []string
	count := 0
	t.subscriptions.Scan(func(name string, s *quarryv1.Subscription) bool {
		if t.heldBackBy(s, would, was) < would {
			if count++; count <= mostNamed {
				names = append(names, fmt.Sprintf("%q", name))
			}
		}
		return true
	})
	if count > mostNamed {
		names = append(names, fmt.Sprint("and ", count-mostNamed, " more"))
	}
	if count > 0 {
		return refusal.Invalid.Because("these subscriptions are over %v behind, and would lose their history at once: %s. %s",
			time.Duration(max(limit, window))*time.Millisecond, strings.Join(names, ", "), advice)
	}
	return nil
}

// SetMaxHold changes how old a checkpoint may grow.
func (t *Table) SetMaxHold(_ rules.Step, request *quarryv1.SetMaxHoldRequest) (*quarryv1.SetMaxHoldResponse, error) {
	limit := request.GetMaxHoldMillis()
	if limit != 0 && (limit < rules.TickMillis || limit > longestPeriod) {
		return nil, refusal.Invalid.Because("a checkpoint may grow between a second and ten years old, or with 0 for ever, not %d ms", limit)
	}
	if !request.GetExpire() {
		if err := t.checkNoneExpires(limit, t.Window, "Let them catch up, or add --yes"); err != nil {
			return nil, err
		}
	}
	t.holds.limit = limit
	t.raiseRetention(t.timeline.trim(t.Uptime - t.Window))
	return &quarryv1.SetMaxHoldResponse{}, nil
}

// heldBackBy returns as much of a retention point as the subscription allows. A checkpoint before oldest holds nothing, and a
// part whose history has expired holds it for one more window.
func (t *Table) heldBackBy(s *quarryv1.Subscription, point, oldest region.Timestamp) region.Timestamp {
	hold := func(checkpoint uint64) {
		if region.Timestamp(checkpoint) >= oldest {
			point = min(point, region.Timestamp(checkpoint))
		}
	}
	switch partExpired := s.GetHistoryExpired() && slices.ContainsFunc(s.GetParts(), isExpired); {
	case !partExpired && !t.holdsRetention(s):
	case !partExpired && region.Timestamp(s.GetCheckpoint()) >= oldest:
		hold(s.GetCheckpoint())
	default:
		for _, p := range s.GetParts() {
			if !isExpired(p) || t.Uptime-p.GetExpiredMillis() <= t.Window {
				hold(p.GetCheckpoint())
			}
		}
	}
	return point
}

func (h *holds) save() []byte { return h.present.appendTo(wire.AppendUints(nil, uint64(h.limit))) }

func (h *holds) load(d *wire.Decoder) { h.limit, h.present = int64(d.Uint()), readTimeline(d) }
