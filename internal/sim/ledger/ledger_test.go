package ledger_test

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// A bug is a way for the test's metadata service to be wrong.
type bug string

const (
	noBug          bug = "none"
	losesAcked     bug = "acknowledges a report without saving it"
	keepsGhosts    bug = "keeps the regions that a report replaces"
	forgetsFloors  bug = "lets any report fill a gap"
	takesLate      bug = "saves a heartbeat that a newer one overtook"
	refusesCurrent bug = "calls a current report outdated"
	readsOldState  bug = "answers lookups from an old state"
	oldSizes       bug = "answers sizes for an old position"
	halfIndex      bug = "answers sizes from a half-built index"
	laggingIndex   bug = "gives an old size a new position"
	acksAlone      bug = "acknowledges while cut off"
)

// service is a naive metadata service: a list of regions, and of the reports that gaps remember.
type service struct {
	bug      bug
	rng      *rand.Rand
	held     []region.Report
	saved    []region.Report
	position uint64
}

func (s *service) sometimes(b bug) bool { return s.bug == b && s.rng.IntN(10) == 0 }

func (s *service) apply(r region.Report) region.Verdict {
	s.position++
	against := s.saved
	if s.bug == forgetsFloors {
		against = s.held
	}
	for _, other := range against {
		if other.ID == r.ID && other.Compare(&r) > 0 && (s.bug != takesLate || other.Epoch != r.Epoch) ||
			other.ID != r.ID && other.Range.Overlaps(r.Range) && other.Epoch.Version >= r.Epoch.Version {
			return region.Outdated
		}
	}
	switch {
	case r.Counter > 0 && s.sometimes(refusesCurrent):
		return region.Outdated
	case r.Counter > 0 && s.sometimes(losesAcked):
		return region.Saved
	}
	s.held = slices.DeleteFunc(slices.Clone(s.held), func(other region.Report) bool {
		return other.ID == r.ID || other.Range.Overlaps(r.Range) && s.bug != keepsGhosts
	})
	s.held = append(s.held, r)
	slices.SortFunc(s.held, func(a, b region.Report) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	s.saved = append(slices.DeleteFunc(s.saved, func(other region.Report) bool { return other.ID == r.ID && other.Epoch == r.Epoch }), r)
	return region.Saved
}

func (s *service) size(keys region.Range) region.Size {
	size := region.Size{Position: s.position}
	for i, r := range s.held {
		if !r.Range.Overlaps(keys) || s.bug == halfIndex && i%2 == 0 {
			continue
		}
		size.Bytes, size.Keys, size.Regions = size.Bytes+r.Bytes, size.Keys+r.Keys, size.Regions+1
		if keys.Contains(r.Range.Start) && (len(keys.End) == 0 || len(r.Range.End) > 0 && bytes.Compare(r.Range.End, keys.End) <= 0) {
			size.InsideBytes += r.Bytes
		}
	}
	return size
}

func (s *service) locate(key []byte) (span region.Span) {
	for _, r := range s.held {
		if r.Range.Contains(key) {
			return region.Span{Region: r.Region}
		}
	}
	for _, r := range s.saved {
		if r.Range.Contains(key) {
			span.Epoch.Version = max(span.Epoch.Version, r.Epoch.Version)
		}
	}
	return span
}

type host struct {
	inbox   *ledger.Inbox
	ledgers []*ledger.Ledger // those of its killed lives first
}

type lookup struct {
	key  []byte
	span region.Span
	at   time.Duration
}

// world is two store hosts, a router and the coordinator, around a service.
type world struct {
	t        *testing.T
	rng      *rand.Rand
	clock    *measure.Clock
	keys     *keyspace.Map
	schedule *measure.Schedule
	service  *service
	earlier  service // as it was a while ago
	hosts    [2]*host
	history  *truth.History
	view     *truth.View
	sheet    *measure.Sheet

	regions  []region.Report // the stores' own, in key order
	lastID   uint64
	heldBack []region.Report
	flying   []func() // tries and answers under way
	retries  bool
	cutoffs  []ledger.Cutoff
	samples  []ledger.Sample
	lookups  []lookup
}

func newWorld(t *testing.T, seed uint64, b bug) *world {
	load, err := workload.Parse(fmt.Appendf(nil, `{"seed":%d,"duration_s":1e4,"cluster":{"regions":24,"stores":2,"region_bytes":{"min":0,"max":9000}}}`, seed))
	require.NoError(t, err)
	w := &world{t: t, rng: load.Rand("test"), clock: measure.NewClock(), keys: keyspace.New(load, 1), sheet: measure.NewSheet(), lastID: 100}
	w.service, w.history, w.view = &service{rng: load.Rand("service")}, truth.NewHistory(w.keys), truth.NewView(w.keys)
	for i := range w.hosts {
		w.hosts[i] = &host{inbox: ledger.NewInbox(w.clock, w.keys), ledgers: []*ledger.Ledger{ledger.New(w.keys)}}
	}
	for slot := range w.keys.Regions() {
		var r region.Report
		w.keys.Fill(&r.Region, slot)
		w.regions = append(w.regions, r)
		w.send(r)
	}
	w.land()
	w.round()
	w.schedule = measure.NewSchedule(load, w.clock.Now())
	for _, h := range w.hosts {
		h.ledgers[0].Start(w.schedule)
	}
	w.service.bug, w.earlier = b, *w.service
	if b == acksAlone {
		w.cutoffs = []ledger.Cutoff{{Replica: 1, Period: measure.Period{From: 3 * time.Second, To: 4 * time.Second}}}
	}
	return w
}

// send makes a report's tries and its answer happen some steps from now.
func (w *world) send(r region.Report) {
	inbox := w.hosts[r.Leader-1].inbox
	answer := ledger.Answer{Tag: inbox.Sending([]region.Report{r}, w.clock.Local(w.clock.Now()), false), Replica: 1}
	var try func()
	try = func() {
		answer.Verdict, answer.Position = w.service.apply(r), w.service.position
		if w.retries && w.rng.IntN(8) == 0 {
			answer.Retried = true
			w.flying = append(w.flying, try)
			return
		}
		w.flying = append(w.flying, func() { inbox.Answered(1, func(int) ledger.Answer { return answer }) })
	}
	w.flying = append(w.flying, try)
}

// fly lets some of what is under way happen, in any order.
func (w *world) fly(most int) {
	for ; most > 0 && len(w.flying) > 0; most-- {
		i := w.rng.IntN(min(len(w.flying), 4))
		next := w.flying[i]
		w.flying = slices.Delete(w.flying, i, i+1)
		w.clock.Advance(time.Millisecond)
		next()
	}
}

func (w *world) land() { w.fly(1 << 30) }

// report sends a report now, later, or both.
func (w *world) report(reports ...region.Report) {
	for _, r := range reports {
		chance := w.rng.IntN(10)
		if chance < 3 {
			w.heldBack = append(w.heldBack, r)
		}
		if chance > 1 {
			w.send(r)
		}
	}
}

func (w *world) change() {
	i := w.rng.IntN(len(w.regions))
	r := &w.regions[i]
	switch chance := w.rng.IntN(12); {
	case chance == 0:
		key, _ := w.keys.AppendBetween(nil, w.rng, r.Range)
		w.lastID++
		r.Epoch.Version++
		left := *r
		left.ID, left.Range.End, r.Range.Start = w.lastID, key, key
		w.regions = slices.Insert(w.regions, i, left)
		w.report(w.regions[i : i+2]...)
	case chance == 1 && i+1 < len(w.regions):
		right := &w.regions[i+1]
		right.Range.Start, right.Epoch.Version = r.Range.Start, max(r.Epoch.Version, right.Epoch.Version)+1
		w.regions = slices.Delete(w.regions, i, i+1)
		w.report(w.regions[i])
	case chance == 2:
		r.Leader, r.Epoch.ConfVer, r.Term = 3-r.Leader, r.Epoch.ConfVer+1, r.Term+1
		w.report(*r)
	case chance < 6 && len(w.heldBack) > 25:
		late := w.rng.IntN(len(w.heldBack))
		w.send(w.heldBack[late])
		w.heldBack = slices.Delete(w.heldBack, late, late+1)
	case i%3 > 0: // The others stay as they are, for the check of partial answers.
		r.Counter, r.Bytes, r.Keys = r.Counter+1, w.rng.Uint64N(9000), w.rng.Uint64N(90)
		w.report(*r)
	}
}

func (w *world) read() {
	w.clock.Advance(time.Millisecond)
	width := workload.Uniform(1, 24)
	keys := w.keys.NewPicker(&workload.Where{Span: workload.Everything, Width: &width}).NextRange(w.rng, 0)
	size, span := w.service.size(keys), w.service.locate(keys.Start)
	switch w.service.bug {
	case readsOldState:
		span = w.earlier.locate(keys.Start)
	case oldSizes:
		size = w.earlier.size(keys)
	case laggingIndex:
		size = w.earlier.size(keys)
		size.Position = w.service.position
	}
	now := w.clock.Now()
	w.samples = append(w.samples, ledger.Sample{Range: keys, Answer: size, Sent: now, Answered: now})
	w.lookups = append(w.lookups, lookup{keys.Start, span, now})
	w.clock.Advance(time.Millisecond)
}

// round does what the coordinator does, but at once for all that it can check.
func (w *world) round() {
	w.clock.Advance(time.Millisecond)
	complete, marks := w.clock.Now(), []truth.Mark(nil)
	for _, h := range w.hosts {
		live := h.ledgers[len(h.ledgers)-1]
		live.Enter(h.inbox.Take(nil))
		harvest := live.Harvest()
		w.take(harvest)
		complete, marks = min(complete, harvest.Complete), append(marks, harvest.Marks...)
	}
	news := w.history.TakeNews()
	w.view.Learn(truth.Bulletin{}.With(news...), marks, 0)
	ready := slices.IndexFunc(append(w.samples, ledger.Sample{Answered: measure.Never}), func(s ledger.Sample) bool { return s.Answered >= complete })
	briefing := ledger.Briefing{Samples: w.samples[:ready], Horizon: complete, Cutoffs: w.cutoffs, SteadyFor: 200 * time.Millisecond}
	briefing.Ends = truth.Bulletin{}.With(slices.DeleteFunc(news, func(n truth.News) bool { return n.End == truth.Unsent })...)
	shares := make([]ledger.Share, ready)
	for _, l := range w.ledgers() {
		for i, share := range l.Brief(&briefing) {
			shares[i].Add(share)
		}
	}
	for i, l := range w.lookups[:ready] {
		shares[i].Check(&w.samples[i], w.sheet)
		w.view.CheckPosition(w.samples[i].Answer.Position, l.at, w.sheet)
		if l.span.IsGap() {
			w.history.CheckGaps([]truth.Gap{{Key: l.key, Floor: l.span.Epoch.Version, Sent: l.at, Answered: l.at}}, 0, w.sheet)
		} else {
			w.view.CheckRegion(truth.Sight(w.keys, &l.span.Region), l.at, l.at, w.sheet)
		}
	}
	w.samples, w.lookups = w.samples[ready:], w.lookups[ready:]
	w.history.Forget(complete)
}

func (w *world) take(h ledger.Harvest) {
	w.sheet.Merge(h.Sheet)
	for i := range h.Records {
		w.history.Add(&h.Records[i])
	}
}

func (w *world) ledgers() []*ledger.Ledger {
	return slices.Concat(w.hosts[0].ledgers, w.hosts[1].ledgers)
}

// killHost passes a ledger through its encoding. The open reports may still be saved, but their
// answers are lost, and the host comes back with higher terms.
func (w *world) killHost(index int) {
	h := w.hosts[index]
	dying := h.ledgers[len(h.ledgers)-1]
	dying.Enter(h.inbox.Take(nil))
	dying.AbandonAll()
	w.take(dying.Harvest())
	var encoded bytes.Buffer
	var state ledger.State
	require.NoError(w.t, gob.NewEncoder(&encoded).Encode(dying.State))
	require.NoError(w.t, gob.NewDecoder(&encoded).Decode(&state))
	h.ledgers[len(h.ledgers)-1] = ledger.Adopt(w.keys, state)
	h.inbox, h.ledgers = ledger.NewInbox(w.clock, w.keys), append(h.ledgers, ledger.New(w.keys))
	h.ledgers[len(h.ledgers)-1].Start(w.schedule)
	w.heldBack = slices.DeleteFunc(w.heldBack, func(r region.Report) bool { return int(r.Leader) == index+1 })
	for i := range w.regions {
		if r := &w.regions[i]; int(r.Leader) == index+1 {
			r.Term++
			w.send(*r)
		}
	}
}

func (w *world) run(steps int, kills bool) {
	for step := range steps {
		w.change()
		w.fly(w.rng.IntN(7))
		w.read()
		if step%20 == 0 {
			w.round()
			w.earlier = *w.service
		}
		if kills && step%300 == 299 {
			w.killHost(w.rng.IntN(2))
		}
	}
	for _, r := range w.heldBack {
		w.send(r)
	}
	w.land()
	w.round()
	w.round()
	w.census()
}

func (w *world) census() {
	for district := range ledger.Districts {
		keys, ok := ledger.DistrictRange(w.keys, district)
		if !ok {
			continue
		}
		var digest ledger.Digest
		var expected []ledger.Expected
		for _, l := range w.ledgers() {
			digest.Add(l.Digests()[district])
			expected = append(expected, l.Expected([]int{district})[district]...)
		}
		census := ledger.NewCensus(keys)
		census.Expect(expected)
		for _, r := range w.service.held {
			if r.Range.Overlaps(keys) {
				census.See(&region.Span{Region: r.Region})
			}
		}
		census.Finish()
		if !w.retries && w.service.bug == noBug {
			require.Equal(w.t, digest, census.Digest)
		}
		// Only the districts whose digests differ are compared in a real run.
		if digest != census.Digest {
			w.sheet.Merge(census.Sheet)
		}
	}
}

func (w *world) faults() []measure.Counter { return slices.Sorted(maps.Keys(w.sheet.Examples)) }

func TestARightServiceIsNeverBlamed(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(t, seed, noBug)
		w.retries = seed%3 > 0
		w.run(1000, seed%3 == 2)
		require.Empty(t, w.sheet.Examples, "seed %d", seed)
		counts := w.sheet.Counts
		require.EqualValues(t, 1000, counts[measure.CheckedSizeSums])
		require.NotZero(t, counts[measure.CheckedOutdated])
		if !w.retries {
			require.EqualValues(t, 1000, counts[measure.CheckedExactSums], "without retries, every sum is known exactly")
		}
		require.Greater(t, counts[measure.CheckedExactSums], uint64(300))
	}
}

func TestEachBugIsCaughtByItsCheck(t *testing.T) {
	for b, want := range map[bug][]measure.Counter{
		losesAcked:     {measure.AckedLost, measure.InexactSizeAnswers},
		keepsGhosts:    {measure.AckedLost, measure.InexactSizeAnswers, measure.StaleEpochLookups},
		forgetsFloors:  {measure.WrongAnswers, measure.StaleEpochLookups},
		takesLate:      {measure.WrongAnswers, measure.InexactSizeAnswers},
		refusesCurrent: {measure.WrongAnswers},
		readsOldState:  {measure.StaleEpochLookups},
		oldSizes:       {measure.WrongAnswers},
		halfIndex:      {measure.PartialSizeAnswers, measure.InexactSizeAnswers},
		laggingIndex:   {measure.InexactSizeAnswers},
		acksAlone:      {measure.MinorityAcks},
	} {
		t.Run(string(b), func(t *testing.T) {
			var caught []measure.Counter
			for seed := range uint64(8) {
				w := newWorld(t, seed, b)
				w.run(1000, false)
				caught = append(caught, w.faults()...)
			}
			require.Subset(t, caught, want)
		})
	}
}

func TestALedgerForgetsWhatIsSettled(t *testing.T) {
	w := newWorld(t, 1, noBug)
	w.run(5000, false)
	lives := 0
	for _, l := range w.ledgers() {
		require.Empty(t, l.Reports)
		lives += len(l.Lives)
	}
	require.Less(t, lives, len(w.regions)+100)
}

func TestWaitsRunFromTheDueTimeAndGraceEnds(t *testing.T) {
	load, err := workload.Parse([]byte(`{"events":[{"at_s":10,"do":"kill","target":"leader","grace_s":2}]}`))
	require.NoError(t, err)
	clock, keys := measure.NewClock(), keyspace.New(load, 1)
	inbox, l := ledger.NewInbox(clock, keys), ledger.New(keys)
	l.Start(measure.NewSchedule(load, 0))
	var r region.Report
	keys.Fill(&r.Region, 0)
	at := func(t time.Duration) { clock.Advance(t - clock.Now()) }
	send := func(due time.Duration) uint64 { return inbox.Sending([]region.Report{r}, clock.Local(due), false) }
	answer := func(tag uint64) { inbox.Answered(1, func(int) ledger.Answer { return ledger.Answer{Tag: tag} }) }

	at(5 * time.Second)
	answer(send(2 * time.Second))
	at(9 * time.Second)
	inTime, tooLate := send(9*time.Second), send(9*time.Second)
	at(12 * time.Second)
	answer(inTime)
	at(14 * time.Second)
	answer(tooLate)
	send(14 * time.Second)
	l.Enter(inbox.Take(nil))
	l.GiveUp()

	sheet := l.Harvest().Sheet
	waits := sheet.Series(measure.Heartbeat)
	require.GreaterOrEqual(t, waits[2].Judged.Quantile(1), 3*time.Second)
	require.GreaterOrEqual(t, sheet.Series(measure.StoreLateness)[2].Judged.Quantile(1), 3*time.Second)
	require.EqualValues(t, 2, waits[9].Excused.Count())
	require.EqualValues(t, 1, sheet.Counts[measure.GraceOverruns])
	require.EqualValues(t, 1, waits.Sum(13, 16).Judged.Endless)
}

func TestACensusFindsGapsAndOverlaps(t *testing.T) {
	span := func(id uint64, start, end string) *region.Span {
		return &region.Span{Region: region.Region{ID: id, Range: region.Range{Start: []byte(start), End: []byte(end)}}}
	}
	for name, second := range map[string]*region.Span{"gap": span(0, "b", ""), "overlap": span(2, "a", ""), "hole": span(2, "c", "")} {
		census := ledger.NewCensus(region.Range{})
		census.See(span(1, "", "b"))
		census.See(second)
		require.EqualValues(t, 1, census.Sheet.Counts[measure.AckedLost], name)
	}
}

func TestAReportMayHaveBeenOutdatedByALostHost(t *testing.T) {
	for partial, wrong := range map[bool]uint64{false: 1, true: 0} {
		clock, keys := measure.NewClock(), keyspace.New(workload.Default(), 1)
		inbox, l := ledger.NewInbox(clock, keys), ledger.New(keys)
		var r region.Report
		keys.Fill(&r.Region, 0)
		tag := inbox.Sending([]region.Report{r}, time.Now(), false)
		inbox.Answered(1, func(int) ledger.Answer { return ledger.Answer{Tag: tag, Verdict: region.Outdated} })
		l.Enter(inbox.Take(nil))
		l.Brief(&ledger.Briefing{Horizon: time.Hour, Partial: partial})
		require.Equal(t, wrong, l.Harvest().Sheet.Counts[measure.WrongAnswers])
	}
}
