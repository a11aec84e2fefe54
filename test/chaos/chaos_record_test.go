package chaos

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// record is what clients and the operator sent and got back. It is judged with none of the product's logic.
type record struct {
	accesses []access
	stamps   []stamp
	lookups  []lookup
	streams  []*stream

	// grants are the surveys that were told to give keys up, and resets the calls of reset-range.
	grants   []grant
	resets   []keysEvent
	restores []restoration
	// cutOff says, of each store that a restore left out, when it may have served the old cluster.
	cutOff map[uint64]during
}

// during is when a call was made and when it returned, since the run began.
type during struct{ call, ret time.Duration }

func (d during) precedes(next during) bool { return d.ret < next.call }

// between says whether d may have taken effect after first and before last.
func (d during) between(first, last during) bool { return !d.precedes(first) && !last.precedes(d) }

func (d during) String() string {
	return fmt.Sprintf("%.3f-%.3f", d.call.Seconds(), d.ret.Seconds())
}

// access is a read that a store answered, or a write that it did not refuse. No two writes have one value, and "" is none.
type access struct {
	during
	store      uint64
	key, value string
	write      bool
	// commit is 0 for a read, and for a write that got no answer.
	commit region.Timestamp
}

func (a access) answered() bool { return !a.write || a.commit != 0 }

func (a access) String() string {
	return fmt.Sprintf("[%v store %d %s %s=%q commit %d]", a.during, a.store, map[bool]string{true: "writes", false: "reads"}[a.write], a.key, a.value, a.commit)
}

// stamp is a timestamp that a store committed at, or with no store, that a router took.
type stamp struct {
	during
	store uint64
	at    region.Timestamp
}

type lookup struct {
	during
	key   string
	id    uint64
	epoch region.Epoch
}

// keyRange has no end if to is empty.
type keyRange struct{ from, to string }

func (r keyRange) has(key string) bool { return r.from <= key && (r.to == "" || key < r.to) }

func (r keyRange) meets(other keyRange) bool { return r.has(other.from) || other.has(r.from) }

type keysEvent struct {
	during
	keys keyRange
}

// grant is a range that a survey said it made anew.
type grant struct {
	keysEvent
	// silent is when the last store to be given up fell silent. What another store served after that was not lost with it.
	silent time.Duration
}

type restoration struct {
	during
	keptFeeds bool
}

// stream is what a subscriber got from its contents on, through reconnects and restores.
type stream struct {
	during
	keys  keyRange
	after region.Timestamp
	// givenBy is the client of the cluster that gave its latest timestamp.
	givenBy *client.Client
	events  []event
	expired bool
}

func (s *stream) resolved() (highest region.Timestamp) {
	for _, e := range s.events {
		if e.key == "" {
			highest = max(highest, e.at)
		}
	}
	return highest
}

// event is a change, or with no key, a resolved timestamp.
type event struct {
	key, value string
	at         region.Timestamp
}

// violations lists the broken promises.
func (r *record) violations() (found []string) {
	fail := func(format string, args ...any) { found = append(found, fmt.Sprintf(format, args...)) }
	byKey, stamps := map[string][]access{}, slices.Clone(r.stamps)
	for _, a := range r.accesses {
		// A store that is left out of a restore can go on serving the old cluster's clients.
		if astray, left := r.cutOff[a.store]; left && a.between(astray, astray) {
			a.commit = 0
			if !a.write {
				continue
			}
		}
		if byKey[a.key] = append(byKey[a.key], a); a.commit != 0 {
			stamps = append(stamps, stamp{a.during, a.store, a.commit})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		r.checkKey(key, byKey[key], fail)
	}
	slices.SortFunc(stamps, func(a, b stamp) int { return int(a.call - b.call) })
	r.checkStamps(stamps, fail)
	r.checkLookups(fail)
	for _, s := range r.streams {
		r.checkStream(s, byKey, stamps, fail)
	}
	return found
}

type failure func(format string, args ...any)

// checkKey requires that a key behaves as one register, as it cannot with two owners or a lost write. A grant lets it take any earlier value.
func (r *record) checkKey(key string, accesses []access, fail failure) {
	const anything = "?"
	written, firstRead := map[string]access{}, map[string]time.Duration{}
	for _, a := range accesses {
		if a.write {
			written[a.value] = a
		} else if first, read := firstRead[a.value]; !read || a.ret < first {
			firstRead[a.value] = a.ret
		}
	}
	var history []access
	for _, a := range accesses {
		if w, sent := written[a.value]; !a.write && a.value != "" && (!sent || a.precedes(w.during)) {
			fail("%v: nobody wrote that, or the write was refused", a)
			return
		}
		if first, read := firstRead[a.value]; a.answered() {
			history = append(history, a)
		} else if read {
			a.ret = max(first, a.call)
			history = append(history, a)
		}
	}
	for _, g := range r.grants {
		survived := slices.ContainsFunc(accesses, func(a access) bool { return a.answered() && a.call > g.silent && a.precedes(g.during) })
		if g.keys.has(key) && !survived {
			history = append(history, access{during: g.during, key: key, value: anything, write: true})
		}
	}
	slices.SortFunc(history, func(a, b access) int { return int(a.call - b.call) })
	operations := make([]porcupine.Operation, len(history))
	for i, a := range history {
		operations[i] = porcupine.Operation{Input: a, Call: int64(a.call), Return: int64(a.ret)}
	}
	result, info := porcupine.CheckOperationsVerbose(porcupine.Model{
		Init: func() any { return "" },
		Step: func(held, input, _ any) (bool, any) {
			a := input.(access)
			return a.write || held == a.value || held == anything, a.value
		},
	}, operations, 0)
	if result != porcupine.Ok {
		explained := 0
		for _, partial := range info.PartialLinearizations()[0] {
			explained = max(explained, len(partial))
		}
		fail("%s lost a write or had two owners, near the middle of %v", key, history[max(0, explained-4):min(len(history), explained+4)])
	}
}

// checkStamps takes stamps in order of call. Only what remaining stores have seen is certain to be passed by a restored cluster.
func (r *record) checkStamps(stamps []stamp, fail failure) {
	for i, later := range stamps {
		// A minority's clock is put years ahead, and a majority's only hours.
		if later.at.Time().After(time.Now().Add(100 * harness.Day)) {
			fail("a minority of the clocks moved timestamps to %v, at %v", later.at.Time(), later.during)
			return
		}
		for _, earlier := range stamps[:i] {
			if earlier.at < later.at || !earlier.precedes(later.during) {
				continue
			}
			if _, left := r.cutOff[earlier.store]; earlier.store != 0 && !left || !r.restoredBetween(earlier.during, later.during) {
				fail("a timestamp went back: %d at %v on store %d, then %d at %v on store %d", earlier.at, earlier.during, earlier.store, later.at, later.during, later.store)
				return
			}
		}
	}
}

func (r *record) restoredBetween(first, last during) bool {
	return slices.ContainsFunc(r.restores, func(e restoration) bool { return e.between(first, last) })
}

// checkLookups is P2. One client made them, one after another.
func (r *record) checkLookups(fail failure) {
	ofKey, ofRegion := map[string]lookup{}, map[uint64]lookup{}
	for _, now := range r.lookups {
		excused := func(last lookup) bool {
			reset := func(e keysEvent) bool {
				return e.between(last.during, now.during) && (e.keys.has(now.key) || e.keys.has(last.key))
			}
			return r.restoredBetween(last.during, now.during) || slices.ContainsFunc(r.resets, reset) ||
				slices.ContainsFunc(r.grants, func(g grant) bool { return reset(g.keysEvent) })
		}
		if last := ofKey[now.key]; now.epoch.Version < last.epoch.Version && !excused(last) {
			fail("a key's version fell: %+v at %v, then %+v at %v, for %s", last.epoch, last.during, now.epoch, now.during, now.key)
		}
		if last := ofRegion[now.id]; (now.epoch.Version < last.epoch.Version || now.epoch.ConfVer < last.epoch.ConfVer) && !excused(last) {
			fail("a region's epoch fell: %+v at %v, then %+v at %v, for region %d", last.epoch, last.during, now.epoch, now.during, now.id)
		}
		ofKey[now.key], ofRegion[now.id] = now, now
	}
}

// checkStream is P7 and P8, and that a subscriber is told of a loss, and of nothing else.
func (r *record) checkStream(s *stream, byKey map[string][]access, stamps []stamp, fail failure) {
	name := fmt.Sprintf("the feed of %v during %v", s.keys, s.during)
	var resolved region.Timestamp
	versions := map[string][]event{}
	for _, e := range s.events {
		known := versions[e.key]
		switch {
		case e.key == "":
			resolved = max(resolved, e.at)
		case e.at <= resolved:
			fail("%s gave %v after resolving %d", name, e, resolved)
		case slices.Contains(known, e):
		case len(known) > 0 && e.at <= known[len(known)-1].at:
			fail("%s gave %v out of order, after %v", name, e, known[len(known)-1])
		case !s.keys.has(e.key) || !slices.ContainsFunc(byKey[e.key], func(a access) bool { return a.write && a.value == e.value && (a.commit == 0 || a.commit == e.at) }):
			fail("%s gave %v, which nobody wrote there", name, e)
		default:
			versions[e.key] = append(known, e)
		}
	}
	// The stream speaks for what returned before a timestamp that it has resolved was asked for.
	covered := during{}
	for _, taken := range stamps {
		if taken.at <= resolved && taken.at > s.after && taken.call > s.call {
			covered = taken.during
		}
	}
	for key, accesses := range byKey {
		if s.keys.has(key) {
			checkCopy(name, s, versions[key], accesses, resolved, covered, fail)
		}
	}
	lost := slices.ContainsFunc(r.grants, func(g grant) bool { return g.between(s.during, s.during) && g.keys.meets(s.keys) })
	restored := slices.ContainsFunc(r.restores, func(e restoration) bool { return e.between(s.during, s.during) && !e.keptFeeds })
	if s.expired && !lost && !restored {
		fail("%s expired, and none of its keys was given up", name)
	}
}

// checkCopy compares one key's versions in a stream with what the stores told their own clients meanwhile.
func checkCopy(name string, s *stream, versions []event, accesses []access, resolved region.Timestamp, covered during, fail failure) {
	// shown is when each value was first known to a client.
	shown := map[string]time.Duration{}
	for _, a := range accesses {
		if first, known := shown[a.value]; a.answered() && (!known || a.ret < first) {
			shown[a.value] = a.ret
		}
	}
	// A slow run is a long one, so nothing is searched for each access. place counts from 1, and
	// laterShown has for each place when a version after it was first known.
	place, laterShown := map[string]int{}, slices.Repeat([]time.Duration{forever}, len(versions)+1)
	for i, e := range slices.Backward(versions) {
		place[e.value], laterShown[i] = i+1, laterShown[i+1]
		if first, known := shown[e.value]; known {
			laterShown[i] = min(laterShown[i], first)
		}
	}
	for _, a := range accesses {
		at := place[a.value] - 1
		outdated := laterShown[at+1] < a.call
		switch {
		case a.write && a.ret > s.call && a.commit > s.after && a.commit <= resolved && at < 0:
			fail("%s has a gap: it resolved %d without %v", name, resolved, a)
		case a.write || a.call < s.call || !a.precedes(covered):
		// A read can pass over a write that is still open, and is among the stream's contents.
		case at < 0 && a.value != "" && (len(versions) == 0 || versions[0].at > s.after):
			fail("%s never had the value of %v", name, a)
		case outdated:
			fail("%s was not told of a loss: it has %v, and then came %v", name, versions[at+1], a)
		}
	}
}

// A checker that cannot fail shows nothing.
func TestDoctoredChaosRecordsAreCaught(t *testing.T) {
	t.Parallel()
	at := func(second int) during {
		return during{time.Duration(second) * time.Second, time.Duration(second)*time.Second + 1}
	}
	granted := func(silent int) []grant { return []grant{{keysEvent{during: at(5)}, at(silent).call}} }
	goBack := func(r *record) { r.accesses[3].value = "old" }
	for _, row := range []struct {
		caught string
		doctor func(*record)
	}{
		{"", func(*record) {}},
		{"lost a write", goBack},
		{"nobody wrote that", func(r *record) { r.accesses[3].value = "other" }},
		{"was not told of a loss", func(r *record) { goBack(r); r.grants = granted(4) }},
		{"", func(r *record) { goBack(r); r.grants, r.streams = granted(4), nil }},
		{"lost a write", func(r *record) { goBack(r); r.grants, r.streams = granted(2), nil }},
		{"lost a write", func(r *record) { goBack(r); r.grants, r.streams = granted(4), nil; r.grants[0].keys.from = "l" }},
		{"a timestamp went back", func(r *record) { r.stamps[0].at = 15 }},
		{"a timestamp went back", func(r *record) { r.stamps[0].at, r.restores = 15, []restoration{{during: at(5)}} }},
		{"a minority of the clocks", func(r *record) { r.stamps[0].at = math.MaxInt64 }},
		{"a key's version fell", func(r *record) { r.lookups[1].epoch.Version = 1 }},
		{"a region's epoch fell", func(r *record) { r.lookups[1].epoch.ConfVer = 1 }},
		{"", func(r *record) { r.lookups[1].epoch.Version, r.resets = 1, []keysEvent{{during: at(5)}} }},
		{"has a gap", func(r *record) { r.streams[0].events = slices.Delete(r.streams[0].events, 0, 1) }},
		{"out of order", func(r *record) { slices.Reverse(r.streams[0].events[:2]) }},
		{"after resolving", func(r *record) { r.streams[0].events = append(r.streams[0].events, r.streams[0].events[0]) }},
		{"nobody wrote there", func(r *record) { r.streams[0].events[1].at++ }},
		{"never had the value", func(r *record) { r.accesses[1].commit, r.streams[0].events[1] = 0, event{at: 21} }},
		{"none of its keys was given up", func(r *record) { r.streams[0].expired = true }},
		{"none of its keys was given up", func(r *record) { r.streams[0].expired, r.restores = true, []restoration{{at(4), true}} }},
		{"none of its keys was given up", func(r *record) {
			r.streams[0].expired, r.restores = true, []restoration{{at(4), true}, {at(5), true}}
		}},
	} {
		r := &record{
			accesses: []access{{at(1), 1, "k", "old", true, 10}, {at(2), 1, "k", "new", true, 20}, {at(3), 2, "k", "new", false, 0}, {at(6), 3, "k", "new", false, 0}},
			stamps:   []stamp{{at(7), 0, 30}},
			lookups:  []lookup{{at(1), "k", 1, region.Epoch{Version: 2, ConfVer: 2}}, {at(6), "k", 1, region.Epoch{Version: 2, ConfVer: 2}}},
			streams:  []*stream{{during: during{0, time.Minute}, after: 5, events: []event{{"k", "old", 10}, {"k", "new", 20}, {at: 30}}}},
		}
		if row.doctor(r); row.caught == "" {
			require.Empty(t, r.violations())
		} else {
			require.Contains(t, strings.Join(r.violations(), "\n"), row.caught)
		}
	}
}
