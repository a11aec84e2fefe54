package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/mapwatch"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/routers"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/worker"
)

const (
	roundPeriod = 200 * time.Millisecond
	// checkingAtOnce is how many workers of one machine check at the same time. All together would
	// take every core from the replicas and from each other's clocks, several times a second.
	checkingAtOnce = 3
	// longestTurnWait keeps the checks from falling behind where that is too few.
	longestTurnWait = 150 * time.Millisecond
	// A worker that takes longer than lateAfter over a round is named in the report, and one that
	// takes longer than lostAfter is given up.
	lateAfter, lostAfter = 3 * time.Second, 90 * time.Second
	// longestSample is how old a state a sampled size answer may describe. Ledgers keep their reports that long.
	longestSample = 300 * time.Millisecond
	// newsAtOnce bounds a message to a load worker, which cannot yield while it takes one in.
	newsAtOnce = 8192
	// shortestSilence is the shortest time without an acknowledgement that is worth keeping.
	shortestSilence = 2 * truth.MarkStep
)

// checker goes round the workers a few times a second. It collects the lives that the store hosts
// have reported, works out which replace which, and passes that on to all who check answers.
type checker struct {
	*run

	// mu is held for a whole round.
	mu      sync.Mutex
	history *truth.History
	sheet   *measure.Sheet
	// watches is nil until they have started, and in a demo.
	watches *mapwatch.Group
	// hosts are those whose ledgers can be asked, and frozen how many more will be again.
	hosts  []*process
	frozen int
	// ghosts are the ledgers of killed hosts, by their indexes.
	ghosts  map[int][]*ledger.Ledger
	ends    map[int]truth.Bulletin // yet to be told, by host
	early   []truth.News           // from before the load, as when a planner gives orders
	started bool
	late    map[*process]time.Duration

	// complete is a time up to which all reports are known, and horizon the last one given to the hosts.
	complete, horizon time.Duration
	clocksSet         time.Duration
	clockError        time.Duration
	samples           []ledger.Sample
	budget            sampleBudget
	gaps              []truth.Gap
	timestamps        truth.Timestamps
	// waiting counts the answers that the load workers could not check yet, in the last round.
	waiting int
	// marks are those past the horizon, and lastMark is the last one before it.
	marks    []truth.Mark
	lastMark truth.Mark
	silences []measure.Period
	quiets   []*quiet
}

func newChecker(r *run) *checker {
	return &checker{
		run: r, history: truth.NewHistory(r.keys), sheet: measure.NewSheet(),
		ghosts: map[int][]*ledger.Ledger{}, ends: map[int]truth.Bulletin{}, late: map[*process]time.Duration{},
	}
}

func (c *checker) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// admit adds a host that has its assignment, and has reported nothing yet.
func (c *checker) admit(h *process) { c.locked(func() { c.hosts = append(c.hosts, h) }) }

// start adds the load workers.
func (c *checker) start() {
	c.locked(func() { c.started = true })
	for _, p := range c.crew.loads {
		if !p.shares.HasRouters() {
			go c.keepCounting(p)
		}
	}
}

func (c *checker) keepChecking() {
	for c.sleepUntil(c.ctx, c.clock.Now()+roundPeriod) {
		c.rounds(1)
	}
}

// settleRounds is how many rounds it takes for all that has happened to be checked: one for the
// hosts to tell of it, one for them to hear how it ended others' lives and for the samples to come
// in, and one to sum those.
const settleRounds = 3

func (c *checker) rounds(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range n {
		if c.sheet == nil {
			return
		}
		if err := c.round(); err != nil {
			c.fail(err)
			return
		}
	}
}

func (c *checker) round() error {
	ctx, cancel := withPatience(c.ctx, lostAfter)
	defer cancel()
	if err := c.setClocks(ctx); err != nil {
		return err
	}
	marks, err := c.syncHosts(ctx)
	if err != nil {
		return err
	}
	news := c.history.TakeNews()
	for _, n := range news {
		if n.End != truth.Unsent {
			host := c.keys.HostOf(n.Store)
			n.Start = nil
			c.ends[host] = c.ends[host].With(n)
		}
	}
	if len(c.early) > 0 {
		news, c.early = append(c.early, news...), nil
	}
	if !c.started {
		c.early = news
	} else {
		defer c.startCheckingWatches(news)()
		asked := c.clock.Now()
		err = c.syncLoads(ctx, news, marks)
		c.timestamps.Check(asked-c.slack(), c.slack(), routers.LongestCall, c.sheet)
	}
	c.checkGaps()
	horizon := c.horizon
	for _, gap := range c.gaps {
		horizon = min(horizon, gap.Sent-c.slack())
	}
	c.history.Forget(horizon)
	c.findSilences()
	return err
}

// checkGaps checks those whose turn has come.
func (c *checker) checkGaps() {
	var ready []truth.Gap
	c.gaps = slices.DeleteFunc(c.gaps, func(gap truth.Gap) bool {
		if gap.Answered+c.slack() >= c.complete {
			return false
		}
		ready = append(ready, gap)
		return true
	})
	if c.crew.whole() {
		c.history.CheckGaps(ready, c.slack(), c.sheet)
	}
}

// loads returns the load workers that take part in the rounds, which are those with routers.
func (c *checker) loads() []*process {
	if !c.started {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.crew.loads), func(p *process) bool { return !p.shares.HasRouters() })
}

// keepCounting is the rounds of any other load worker. Those may be slow to answer, and nothing waits for them.
func (c *checker) keepCounting(p *process) {
	var found routers.Findings
	clockSet := c.clock.Now()
	count := func(p *process) error {
		if c.Listen != "" && c.clock.Now() > clockSet+clockPeriod {
			clockSet = c.clock.Now()
			return c.setClock(c.ctx, p, laterPings)
		}
		var reply routers.Findings
		err := p.call(c.ctx, "Sync", &routers.Briefing{}, &reply)
		if err == nil {
			found = reply
		}
		return err
	}
	for running := true; running; {
		found = routers.Findings{}
		_ = c.crew.tolerate([]*process{p}, count) // Neither call fails but by losing the worker.
		running = c.sleepUntil(c.ctx, c.clock.Now()+roundPeriod)
		c.locked(func() {
			if running = running && c.sheet != nil; running {
				c.sheet.Merge(found.Sheet)
			}
		})
	}
}

// ask calls some workers, and gives their replies to take, one at a time.
func ask[Reply any](ctx context.Context, c *checker, workers []*process, method string, args func(*process) any, take func(*Reply)) error {
	var taking sync.Mutex
	turns := make(chan struct{}, len(workers))
	if c.started && c.Listen == "" {
		turns = make(chan struct{}, checkingAtOnce)
	}
	return c.crew.tolerate(workers, func(p *process) error {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-time.After(longestTurnWait):
		}
		var reply Reply
		began := time.Now()
		if err := p.call(ctx, method, args(p), &reply); err != nil {
			return err
		}
		took := time.Since(began)
		taking.Lock()
		defer taking.Unlock()
		if method == "Sync" && c.started && took > lateAfter {
			c.late[p] = max(c.late[p], took)
		}
		if sheet := sheetOf(&reply); sheet != nil {
			p.waits.Add(sheet)
		}
		take(&reply)
		return nil
	})
}

// sheetOf returns the measurements in a reply to a round, or nil.
func sheetOf(reply any) *measure.Sheet {
	switch reply := reply.(type) {
	case *worker.Synced:
		return reply.Sheet
	case *routers.Findings:
		return reply.Sheet
	}
	return nil
}

func (c *checker) syncHosts(ctx context.Context) (marks []truth.Mark, err error) {
	briefing := c.nextBriefing()
	briefingFor := func(host int) *ledger.Briefing {
		b := briefing
		b.Ends = c.ends[host]
		return &b
	}
	shares := make([]ledger.Share, len(briefing.Samples))
	addShares := func(part []ledger.Share) {
		for i := range part {
			shares[i].Add(part[i])
		}
	}
	complete := c.clock.Now()
	c.budget.listed = 0
	err = ask(ctx, c, c.hosts, "Sync", func(h *process) any { return briefingFor(h.index) }, func(s *worker.Synced) {
		addShares(s.Shares)
		c.budget.listed += s.Listed
		c.record(func(result *report.Run) { result.AddTakeovers(s.Takeovers) })
		c.takeHarvest(&s.Harvest)
		marks, complete = append(marks, s.Marks...), min(complete, s.Complete)
	})
	for host, ghosts := range c.ghosts {
		for _, ghost := range ghosts {
			addShares(ghost.Brief(briefingFor(host)))
			c.sheet.Merge(ghost.Harvest().Sheet)
		}
	}
	for host := range c.ends {
		if c.frozen == 0 || slices.ContainsFunc(c.hosts, func(h *process) bool { return h.index == host }) {
			delete(c.ends, host)
		}
	}
	c.complete = max(c.complete, complete)
	for i := 0; i < len(shares) && c.crew.whole(); i++ {
		c.judgeSample(&briefing.Samples[i], &shares[i])
	}
	return truth.MergeMarks(marks), err
}

// nextBriefing takes the samples whose turn has come, and moves the horizon up to those that are left.
func (c *checker) nextBriefing() ledger.Briefing {
	b := ledger.Briefing{
		Cutoffs: c.director.allCutoffs(), Slack: c.slack(), SteadyFor: c.Workload.Limits.SizeExactWithin.Duration(), Partial: !c.crew.whole(),
	}
	horizon := c.complete - longestSample
	c.samples = slices.DeleteFunc(c.samples, func(s ledger.Sample) bool {
		switch {
		case c.frozen > 0:
		case s.Sent-b.Slack < c.horizon && s.Answer.Position < c.lastMark.Position:
			// The ledgers have settled reports that this answer may rightly lack.
		case s.Answered+2*b.Slack < c.complete:
			if c.budget.take(c.clock.Now()) {
				b.Samples = append(b.Samples, s)
			}
		default:
			horizon = min(horizon, s.Sent)
			return false
		}
		return true
	})
	c.horizon = max(c.horizon, horizon-2*b.Slack)
	b.Horizon = c.horizon
	return b
}

func (c *checker) takeHarvest(h *ledger.Harvest) {
	c.sheet.Merge(h.Sheet)
	c.marks = append(c.marks, h.Marks...)
	for i := range h.Records {
		c.history.Add(&h.Records[i])
	}
}

func (c *checker) judgeSample(s *ledger.Sample, share *ledger.Share) {
	right := share.Check(s, c.sheet)
	for _, q := range c.quiets {
		switch {
		case s.Sent < q.At+c.slack() || s.Answered > q.until:
		case right && s.Answer.Position >= q.Position && !s.Answer.HasGaps:
			q.lastRight = max(q.lastRight, s.Answered)
		default:
			q.lastWrong = max(q.lastWrong, s.Answered)
		}
	}
}

// syncLoads tells the load workers the news, a part at a time. Only the last part lets them check.
func (c *checker) syncLoads(ctx context.Context, news []truth.News, marks []truth.Mark) error {
	for ; len(news) > newsAtOnce; news = news[newsAtOnce:] {
		if err := c.briefLoads(ctx, &routers.Briefing{News: truth.Bulletin{}.With(news[:newsAtOnce]...), Slack: c.slack()}); err != nil {
			return err
		}
	}
	return c.briefLoads(ctx, &routers.Briefing{News: truth.Bulletin{}.With(news...), Marks: marks, Complete: c.complete, Slack: c.slack()})
}

func (c *checker) briefLoads(ctx context.Context, b *routers.Briefing) error {
	c.waiting, b.Partial = 0, !c.crew.whole()
	return ask(ctx, c, c.loads(), "Sync", func(*process) any { return b }, func(f *routers.Findings) {
		c.sheet.Merge(f.Sheet)
		c.waiting += f.Waiting
		c.timestamps.Add(f.Grants)
		c.samples, c.gaps = append(c.samples, f.Samples...), append(c.gaps, f.Gaps...)
	})
}

// findSilences goes through the marks up to the horizon, between which no other can come any more.
func (c *checker) findSilences() {
	c.marks = truth.MergeMarks(c.marks)
	for len(c.marks) > 0 && c.marks[0].At <= c.horizon+truth.MarkStep {
		if mark := c.marks[0]; mark.At-c.lastMark.At >= shortestSilence {
			c.silences = append(c.silences, measure.Period{From: c.lastMark.At, To: mark.At})
		}
		c.lastMark, c.marks = truth.Mark{At: c.marks[0].At, Position: max(c.marks[0].Position, c.lastMark.Position)}, c.marks[1:]
	}
}

// forgetBefore drops the measurements of earlier steps, in a run that will never be reported.
func (c *checker) forgetBefore(step int) {
	for _, series := range c.sheet.Waits {
		maps.DeleteFunc(series, func(other int, _ *measure.Slice) bool { return other < step })
	}
	c.silences = nil
}

// newestMark returns the latest acknowledgement that any host has told of.
func (c *checker) newestMark() truth.Mark {
	return slices.MaxFunc(append([]truth.Mark{c.lastMark}, c.marks...), func(a, b truth.Mark) int { return int(a.At - b.At) })
}

// hold takes a store host's last word and then has it killed or frozen. The ledger of a killed one
// lives on here, since the map still holds its reports.
func (c *checker) hold(h *process, kill bool, stop func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var held worker.Held
	if err := h.call(c.ctx, "Hold", kill, &held); err != nil {
		return err
	}
	if err := stop(); err != nil {
		return err
	}
	c.hosts = slices.DeleteFunc(slices.Clone(c.hosts), func(other *process) bool { return other == h })
	c.takeHarvest(&held.Harvest)
	if !kill {
		c.frozen++
		return nil
	}
	ghost := ledger.Adopt(c.keys, held.State)
	ghost.Start(c.result.Schedule)
	c.ghosts[h.index] = append(c.ghosts[h.index], ghost)
	return nil
}

// release lets a thawed host report again.
func (c *checker) release(h *process, comeback worker.Comeback) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozen--
	c.hosts = append(c.hosts, h)
	return h.call(c.ctx, "Release", comeback, nil)
}

var errIncomplete = errors.New("a store host is frozen, or a worker is lost")

// finish makes the last rounds and hands over the results.
func (c *checker) finish() {
	c.rounds(settleRounds)
	var settled time.Duration
	c.locked(func() { settled = c.clock.Now() + longestSample + 3*c.slack() })
	c.sleepUntil(c.ctx, settled)
	c.rounds(2)
	c.mu.Lock()
	defer c.mu.Unlock()
	if left := c.waiting + len(c.gaps); left > 0 {
		c.sheet.Fault(measure.Unchecked, "%d answers were still waiting for the stores' reports at the end", left)
	}
	c.record(func(result *report.Run) {
		result.Sheet, result.ClockError = c.sheet, c.clockError
		c.silences = append(c.silences, measure.Period{From: c.lastMark.At, To: measure.Never})
		result.Silences = c.silences
		for _, q := range c.quiets {
			result.SizeExactAfter = max(result.SizeExactAfter, q.exactAfter())
		}
		for _, p := range c.crew.workers() {
			if took, late := c.late[p]; late {
				result.LateHosts = append(result.LateHosts, fmt.Sprintf("%s kept the coordinator waiting for %.1f s", p.name, took.Seconds()))
			}
		}
	})
	c.sheet = nil
}
