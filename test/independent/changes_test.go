package independent

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/region"
)

// change is a put or delete. Its value is a checksum of what was written, or 0 for a delete.
type change struct {
	key   string
	stamp region.Timestamp
	value uint64
}

// write is one try at a put or delete. Its stamp is 0 if it had no answer, and it may yet commit.
type write struct {
	change
	sent, back time.Duration
}

// delivery is a message to a subscriber: changes, and then perhaps a resolved timestamp.
type delivery struct {
	changes  []change
	resolved region.Timestamp
}

// feed is what one subscriber asked for and got, over all its connections.
type feed struct {
	name                  string
	keys                  region.Range
	after                 region.Timestamp
	contents, deduplicate bool
	// unfinished is a subscriber that left before the end.
	unfinished bool
	deliveries []delivery
}

// feedRecord is all that the writers and subscribers saw.
type feedRecord struct {
	// keys are those that only writes change. The stores' own transactions change others, of which
	// all that is known is that every subscriber must get the same.
	keys   []string
	writes []write
	feeds  []feed
	// end is later than every acknowledged write. Each feed must be resolved that far.
	end      region.Timestamp
	named    []namedRecord
	troubles []trouble
}

func (r feedRecord) check() findings {
	f := findings{}
	committed := r.committed(f)
	for _, feed := range r.feeds {
		feed.check(f, committed, r.end)
	}
	for _, n := range r.named {
		n.check(f)
	}
	for _, t := range r.troubles {
		t.check(f, r.feeds)
	}
	var highest region.Timestamp
	var acknowledged []call
	for _, w := range r.writes {
		if w.stamp != 0 {
			acknowledged = append(acknowledged, call{sent: w.sent, back: w.back, first: uint64(w.stamp)})
		}
	}
	inRealTime(acknowledged, func(c *call) { highest = max(highest, region.Timestamp(c.first)) }, func(c *call) {
		if region.Timestamp(c.first) <= highest {
			f.add("commit order", "a write committed at %d, after one at %d was acknowledged", c.first, highest)
		}
	})
	return f
}

// committed is the acknowledged writes, and those others that some subscriber was sent.
func (r feedRecord) committed(f findings) map[change]bool {
	committed, unanswered := map[change]bool{}, map[change]int{}
	for _, w := range r.writes {
		if w.stamp != 0 {
			committed[w.change] = true
		} else {
			unanswered[w.change]++
		}
	}
	for _, feed := range r.feeds {
		for _, d := range feed.deliveries {
			for _, c := range d.changes {
				switch try := (change{key: c.key, value: c.value}); {
				case committed[c] || !slices.Contains(r.keys, c.key):
					committed[c] = true
				case unanswered[try] > 0:
					unanswered[try]--
					committed[c] = true
				default:
					f.add("invented", "%s got %+v, which nobody wrote", feed.name, c)
				}
			}
		}
	}
	return committed
}

func (s feed) check(f findings, committed map[change]bool, end region.Timestamp) {
	deliveries := s.deliveries
	if s.contents {
		deliveries = s.checkContents(f, committed)
	}
	resolved, seen, newest := s.after, map[change]bool{}, map[string]region.Timestamp{}
	for _, d := range deliveries {
		for _, c := range d.changes {
			switch {
			case !s.keys.Contains([]byte(c.key)):
				f.add("range", "%s got %+v", s.name, c)
			case c.stamp <= resolved:
				f.add("resolved", "%s got %+v, with %d resolved", s.name, c, resolved)
			case seen[c] && s.deduplicate:
				f.add("repeat", "%s got %+v twice", s.name, c)
			case !seen[c] && c.stamp <= newest[c.key]:
				f.add("key order", "%s first got %+v after that key's change at %d", s.name, c, newest[c.key])
			}
			seen[c], newest[c.key] = true, max(newest[c.key], c.stamp)
		}
		if d.resolved != 0 && d.resolved < resolved {
			f.add("resolved", "%s went back from %d to %d", s.name, resolved, d.resolved)
		}
		resolved = max(resolved, d.resolved)
	}
	if resolved < end && !s.unfinished {
		f.add("stalled", "%s is resolved to %d, short of %d", s.name, resolved, end)
	}
	for c := range committed {
		if s.after < c.stamp && c.stamp <= resolved && s.keys.Contains([]byte(c.key)) && !seen[c] {
			f.add("complete", "%s never got %+v, between %d and %d; %s", s.name, c, s.after, resolved, s.passing(c.stamp))
		}
	}
}

// passing describes the step by which the feed was resolved past a timestamp.
func (s feed) passing(stamp region.Timestamp) string {
	from, changes := s.after, 0
	for _, d := range s.deliveries {
		if changes += len(d.changes); d.resolved >= stamp {
			return fmt.Sprintf("it went from %d to %d with %d changes", from, d.resolved, changes)
		}
		if d.resolved > from {
			from, changes = d.resolved, 0
		}
	}
	return ""
}

// checkContents checks what came up to the first resolved timestamp, and returns the rest.
func (s feed) checkContents(f findings, committed map[change]bool) []delivery {
	last := map[string]change{}
	for c := range committed {
		if c.stamp <= s.after && c.stamp > last[c.key].stamp && s.keys.Contains([]byte(c.key)) {
			last[c.key] = c
		}
	}
	var want, got []change
	for _, key := range slices.Sorted(maps.Keys(last)) {
		if last[key].value != 0 {
			want = append(want, last[key])
		}
	}
	rest := s.deliveries
	for ended := false; !ended && len(rest) > 0; rest = rest[1:] {
		got, ended = append(got, rest[0].changes...), rest[0].resolved != 0
	}
	if !slices.Equal(got, want) {
		f.add("contents", "%s got %v, not %v", s.name, got, want)
	}
	return rest
}
