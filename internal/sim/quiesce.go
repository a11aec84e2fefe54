package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// drainWait is how long a quiesce waits for the last reports, and drainStep how long for one reply.
	drainWait, drainStep = time.Minute, 500 * time.Millisecond
	// censusTries is how often the map is compared anew because a report disturbed the comparison.
	// Each event's beginning and end may do so once more.
	censusTries = 5
	// detailedAtOnce bounds the districts whose regions pass through the coordinator together.
	detailedAtOnce = 16
	probePause     = 50 * time.Millisecond
)

// quiet is a quiesce from its last acknowledgement on.
type quiet struct {
	truth.Mark
	until time.Duration
	// lastRight and lastWrong are when the latest of each kind of sampled size answer arrived.
	lastRight, lastWrong time.Duration
}

// endQuiet says that reports may be sent again. Another quiesce may overlap this one, and go on.
func (c *checker) endQuiet(q *quiet) { c.locked(func() { q.until = c.clock.Now() }) }

// exactAfter returns how long size answers stayed wrong.
func (q *quiet) exactAfter() time.Duration {
	if q.lastRight <= q.lastWrong {
		return measure.Never
	}
	return max(q.lastWrong-q.At, 0)
}

// drainStores waits until the quiesced stores have finished their work, and returns the last commit's timestamp.
func (r *run) drainStores(ctx context.Context) (lastCommit region.Timestamp, err error) {
	for giveUp := r.clock.Now() + drainWait; r.clock.Now() < giveUp && ctx.Err() == nil; {
		quiet := true
		// Events wait meanwhile, so that no host is frozen in the middle of its reply.
		err = r.director.withRunningHosts(func(hosts []*process) error {
			return ask(ctx, r.checker, hosts, "Drain", func(*process) any { return drainStep }, func(d *worker.Drained) {
				quiet, lastCommit = quiet && d.Quiet, max(lastCommit, d.LastCommit)
			})
		})
		if quiet || err != nil {
			return lastCommit, err
		}
		// A handover to a lost host never finishes.
		if slices.ContainsFunc(r.crew.hosts, func(h *process) bool { return h.lost.Load() }) {
			return lastCommit, errIncomplete
		}
	}
	return lastCommit, fmt.Errorf("the stores' last reports and handovers were not finished within %v", drainWait)
}

// checkQuiesce holds the map and the size index against the ledgers, once the stores are drained.
// Size answers are judged for q until it is ended.
func (r *run) checkQuiesce(ctx context.Context, q *quiet) {
	var err error
	for range censusTries + 2*len(r.Workload.Events) {
		var disturbed bool
		if disturbed, err = r.tryQuiesce(ctx, q); !disturbed {
			break
		}
		if _, err = r.drainStores(ctx); err != nil {
			break
		}
		err = errors.New("reports kept coming")
	}
	if err != nil {
		r.skip(err, string(measure.AckedLost), report.SizeExactWithin)
	}
}

// tryQuiesce records nothing if another event made a store report meanwhile, froze a host, or took the replicas away.
func (r *run) tryQuiesce(ctx context.Context, q *quiet) (disturbed bool, err error) {
	c, hitBefore := r.checker, r.director.awaitReplicas(ctx)
	c.rounds(1)
	c.locked(func() { *q, c.quiets = quiet{Mark: c.newestMark(), until: measure.Never}, append(c.quiets, q) })
	var probing sync.WaitGroup
	probing.Go(func() { r.probeSizes(ctx, q) })
	c.rounds(1)
	findings, err := r.takeCensus(ctx)
	probing.Wait()
	c.rounds(1)
	var newest truth.Mark
	c.locked(func() {
		newest = c.newestMark()
		if newest.At == q.At && err == nil {
			c.sheet.Merge(findings)
		} else {
			c.quiets = slices.DeleteFunc(c.quiets, func(other *quiet) bool { return other == q })
		}
	})
	// The probes have outlasted a frozen host, so the next try will find it thawed.
	return newest.At != q.At || errors.Is(err, errIncomplete) && r.crew.whole() || err != nil && r.director.replicasHit.Load() != hitBefore, err
}

// probeSizes asks every running replica for sizes until the answers are right, a store reports again,
// or the limit has long passed. It waits for stranded regions, without which they may never be right.
func (r *run) probeSizes(ctx context.Context, q *quiet) {
	clients := map[string]*client.Client{}
	for _, address := range r.watcher.members {
		if c, err := client.New(client.Config{Endpoints: []string{address}, OnlyEndpoints: true, TLS: r.TLS}); err == nil {
			defer c.Close()
			clients[address] = c
		}
	}
	width := workload.Uniform(1, float64(r.keys.Regions()))
	picker, rng := r.keys.NewPicker(&workload.Where{Span: workload.Everything, Width: &width}), r.Workload.Rand("probes")
	patience := r.Workload.Limits.SizeExactWithin.Duration() + readyWait/4
	// A replica that hangs must not space the probes out, but on a slow machine some answer must be waited for.
	wait := longestSample
	for done, giveUp := false, r.clock.Now()+patience; !done && r.clock.Now() < giveUp && r.crew.whole() && r.sleepUntil(ctx, r.clock.Now()+probePause); {
		began := r.clock.Now()
		var asking sync.WaitGroup
		var answers atomic.Int64
		for _, address := range r.watcher.addresses() {
			for _, keys := range []region.Range{r.keys.SpanRange(workload.Everything), picker.NextRange(rng, 0)} {
				if c := clients[address]; c != nil {
					asking.Go(func() {
						if r.probe(ctx, c, keys, wait) {
							answers.Add(1)
						}
					})
				}
			}
		}
		asking.Wait()
		if answers.Load() == 0 {
			wait = min(2*wait, lateAfter)
		}
		r.sleepUntil(ctx, r.clock.Now()+probePause)
		r.checker.rounds(2)
		r.checker.locked(func() { done = q.lastRight > began && q.lastWrong < began || r.checker.newestMark().At != q.At })
		if r.director.hasStranded() {
			giveUp = r.clock.Now() + patience
		}
	}
}

// probe has one answer checked. A refusal is no answer, so it is not a wrong one.
func (r *run) probe(ctx context.Context, c *client.Client, keys region.Range, wait time.Duration) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	sample := ledger.Sample{Range: keys, Sent: r.clock.Now()}
	var err error
	if sample.Answer, err = c.Size(ctx, keys); err == nil {
		sample.Answered = r.clock.Now()
		r.checker.locked(func() { r.checker.samples = append(r.checker.samples, sample) })
	}
	return err == nil
}

// takeCensus has the load workers scan the map, and compares that with what the ledgers expect.
func (r *run) takeCensus(ctx context.Context) (*measure.Sheet, error) {
	c := r.checker
	var districts []int
	for district := range ledger.Districts {
		if _, ok := ledger.DistrictRange(r.keys, district); ok {
			districts = append(districts, district)
		}
	}
	counts, err := r.scanDistricts(ctx, districts, nil)
	if err != nil {
		return nil, err
	}
	expected := make([]ledger.Digest, ledger.Districts)
	err = askLedgers(ctx, c, "Digests", none, (*ledger.Ledger).Digests, func(digests []ledger.Digest) {
		for i := range digests {
			expected[i].Add(digests[i])
		}
	})
	findings, differing := measure.NewSheet(), []int(nil)
	for _, count := range counts {
		findings.Counts[measure.CheckedMapRegions] += count.Digest.Regions
		if count.Digest == expected[count.District] {
			findings.Merge(count.Sheet)
		} else {
			differing = append(differing, count.District)
		}
	}
	for some := range slices.Chunk(differing, detailedAtOnce) {
		if err == nil {
			err = r.compareInDetail(ctx, some, findings)
		}
	}
	return findings, err
}

func (r *run) compareInDetail(ctx context.Context, districts []int, findings *measure.Sheet) error {
	all := map[int][]ledger.Expected{}
	ofGhost := func(l *ledger.Ledger) map[int][]ledger.Expected { return l.Expected(districts) }
	if err := askLedgers(ctx, r.checker, "Expected", districts, ofGhost, func(part map[int][]ledger.Expected) {
		for district, expected := range part {
			all[district] = append(all[district], expected...)
		}
	}); err != nil {
		return err
	}
	counts, err := r.scanDistricts(ctx, districts, all)
	for _, count := range counts {
		findings.Merge(count.Sheet)
	}
	return err
}

// askLedgers puts one question to every ledger, those of killed hosts too.
func askLedgers[Reply any](ctx context.Context, c *checker, method string, args any, ofGhost func(*ledger.Ledger) Reply, take func(Reply)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, ghosts := range c.ghosts {
		for _, ghost := range ghosts {
			take(ofGhost(ghost))
		}
	}
	err := ask(ctx, c, c.hosts, method, func(*process) any { return args }, func(reply *Reply) { take(*reply) })
	if err == nil && (c.frozen > 0 || !c.crew.whole()) {
		return errIncomplete
	}
	return err
}

func (r *run) scanDistricts(ctx context.Context, districts []int, expected map[int][]ledger.Expected) (counts []worker.Count, err error) {
	loads := r.crew.loads
	err = ask(ctx, r.checker, loads, "Census", func(p *process) any {
		order := &worker.CensusOrder{Detailed: expected != nil, Expected: map[int][]ledger.Expected{}}
		for i := p.index; i < len(districts); i += len(loads) {
			order.Districts, order.Expected[districts[i]] = append(order.Districts, districts[i]), expected[districts[i]]
		}
		return order
	}, func(part *[]worker.Count) { counts = append(counts, *part...) })
	return counts, err
}
