// Package sim is the simulator's coordinator. It runs a workload on a cluster of real processes,
// on one machine or on a fleet, brings on its events, and gathers the workers' checks into a report.
//
// The workers make the load and check their own answers. The coordinator only passes on what they
// cannot know alone: how regions changed shape, and which log positions were acknowledged. So a worker
// that is lost makes the run void, though the others' latencies are still reported.
package sim

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/hugepages"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// readyWait is how long the replicas may take to elect a leader, or to index the initial map.
	readyWait = 2 * time.Minute
	// coordinatorProcessors keeps the garbage collector from taking a quarter of a big machine at
	// once. It must be no fewer than a replica gets, since that is limited by its parent's.
	coordinatorProcessors = 8
	// calmProcessors are its own during a load without events, on a machine that it shares with the stores. Its heap grows with
	// every change of the map, and a collection takes all of them for as long as it lasts. See journal/requests/slow-syncs.md.
	calmProcessors = 3
	// headStart lets every worker hear of the load's start, and connect its subscribers, before it comes.
	headStart = time.Second
	// crashNews is how long the news of a crash may take, after a connection has broken.
	crashNews = 300 * time.Millisecond
)

// Config describes a run.
type Config struct {
	Workload *workload.Workload
	// Dir takes the data and the logs of the processes on this machine.
	Dir string
	// Endpoints are those of a running cluster. Without any, the run starts its own replicas.
	Endpoints []string
	// TLS is an administrator's credentials for a running cluster or a fleet, and TLSDir their folder.
	TLS    *tls.Config
	TLSDir string
	// Secure gives a cluster that the run starts on this machine mutual TLS, with an authority of its own.
	Secure bool
	// Listen is where a fleet's workers reach the coordinator, and FleetWait how long they may take.
	// Without it, everything runs on this machine.
	Listen    string
	FleetWait time.Duration
	// ServerBinary, if set, is the program that the replicas, gateways and feed servers on this machine run.
	ServerBinary string
	// LoadWorkers is the number of processes that share the routers and subscribers. With 0 it suits the workload.
	LoadWorkers int
	// ProfileDir, if set, takes a CPU profile of the load from each process.
	ProfileDir string
	// Progress is given a line now and then.
	Progress func(string)
}

// run is the coordinator's state.
type run struct {
	Config
	ctx    context.Context
	fail   context.CancelCauseFunc
	clock  *measure.Clock
	client *client.Client
	crew   *crew
	// keepers are those of the processes on this machine, by name.
	keepers map[string]*keeper.Keeper
	// pinging limits how many clocks are read at once.
	pinging chan struct{}

	assignment worker.Assignment
	keys       *keyspace.Map
	checker    *checker
	director   *director
	watcher    *watcher

	mu sync.Mutex
	// result gathers all but the checker's and the watcher's parts of the report.
	result report.Run
}

func newRun(ctx context.Context, config Config) *run {
	r := &run{Config: config, clock: measure.NewClock(), keepers: map[string]*keeper.Keeper{}, pinging: make(chan struct{}, pingedAtOnce)}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	r.result = report.Run{Workload: config.Workload, Skipped: map[string]string{}}
	r.crew = newCrew(r)
	return r
}

// Run runs a workload. An error means that there is no verdict: the run could not be set up, one
// of its processes crashed, or ctx ended.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), coordinatorProcessors)))
	r := newRun(ctx, config)
	defer r.close()
	gather := r.gatherHere
	if config.Listen != "" {
		gather = r.gatherFleet
	}
	if err := r.take(r.prepareEvents, gather, r.awaitGateways, r.claimMap, r.setRetention, r.loadMap, r.prepareAbusers, r.startWatches, r.measureWallClocks, r.startLoad, r.runLoad, r.finish); err != nil {
		return nil, err
	}
	return r.result.Report(), nil
}

// take takes steps until one fails.
func (r *run) take(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil || r.ctx.Err() != nil {
			return r.explain(err)
		}
	}
	return nil
}

// explain prefers the crash of a process to the broken connection that is its first sign.
func (r *run) explain(err error) error {
	select {
	case <-r.ctx.Done():
	case <-time.After(crashNews):
	}
	return cmp.Or(context.Cause(r.ctx), err)
}

func (r *run) close() {
	r.fail(nil)
	r.crew.close()
	if r.client != nil {
		r.client.Close()
	}
}

func (r *run) progressf(format string, args ...any) { r.Progress(fmt.Sprintf(format, args...)) }

// record changes the result.
func (r *run) record(change func(*report.Run)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.result)
}

func (r *run) notef(format string, args ...any) {
	r.record(func(result *report.Run) { result.Notes = append(result.Notes, fmt.Sprintf(format, args...)) })
}

// skip fails checks that could not be made. If the simulator itself is the cause, the run is void too.
func (r *run) skip(why error, limits ...string) {
	r.record(func(result *report.Run) {
		result.Incomplete = result.Incomplete || errors.Is(why, errIncomplete)
		for _, limit := range limits {
			result.Skipped[limit] = "not checked: " + why.Error()
		}
	})
}

// sleepUntil reports whether the time came before the run ended.
func (r *run) sleepUntil(ctx context.Context, t time.Duration) bool {
	select {
	case <-time.After(t - r.clock.Now()):
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *run) connect(endpoints []string) (err error) {
	r.assignment.Endpoints = endpoints
	r.client, err = client.New(client.Config{Endpoints: endpoints, TLS: r.TLS})
	return err
}

func (r *run) waitUntil(wanted func(probe.Replicas) bool) (probe.Replicas, error) {
	ctx, cancel := context.WithTimeoutCause(r.ctx, readyWait, errors.New("gave up waiting for the replicas"))
	defer cancel()
	return probe.Until(ctx, r.client, r.assignment.Endpoints, wanted)
}

// awaitGateways waits until every replica lists the run's gateways, so that the workers use them
// from their first call. Those on a fleet may share a loopback address, which is listed once.
func (r *run) awaitGateways() error {
	addresses := map[string]bool{}
	for _, gateway := range r.crew.gateways {
		addresses[gateway.address] = true
	}
	_, err := r.waitUntil(func(replicas probe.Replicas) bool {
		return !slices.ContainsFunc(replicas, func(replica probe.Replica) bool {
			return len(replica.Status.GetGateways()) < len(addresses)
		})
	})
	return err
}

// claimMap reserves the initial regions' IDs, and gives them a version that replaces whatever an
// earlier run left. It will not replace the regions of real stores.
func (r *run) claimMap() error {
	stores, err := r.client.Stores(r.ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(stores, func(s client.Store) bool { return s.Labels[storehost.Label] == "" }); i >= 0 {
		return fmt.Errorf("store %d, at %q, is not a simulated one, and a run replaces the whole map", stores[i].ID, stores[i].Address)
	}
	origin := &r.assignment.Origin
	origin.Version = 1
	for span, err := range r.client.Scan(r.ctx, region.Range{}, region.Filter{}) {
		if err != nil {
			return err
		}
		if span.Epoch.Version > 0 {
			// The earlier stores may still be running, and must never catch up.
			const lead = 1 << 20
			origin.Version = max(origin.Version, span.Epoch.Version+lead)
		}
	}
	origin.FirstID, err = r.client.AllocateIDs(r.ctx, uint64(r.Workload.Cluster.Regions))
	return err
}

// loadMap has the stores report the initial map, and waits until it is indexed.
func (r *run) loadMap() (err error) {
	cluster := &r.Workload.Cluster
	r.progressf("Loading %s regions from %s stores.", report.Figure(float64(cluster.Regions)), report.Figure(float64(cluster.Stores)))
	if r.assignment.Workload, err = json.Marshal(r.Workload); err != nil {
		return err
	}
	hugepages.ForHeap(cluster.Regions * worker.BytesPerRegion)
	r.keys = keyspace.NewAt(r.Workload, r.assignment.Origin)
	if err := each(r.crew.hosts, r.enlist); err != nil {
		return err
	}
	r.checker, r.director, r.watcher = newChecker(r), newDirector(r), newWatcher(r)
	for _, h := range r.crew.hosts {
		r.checker.admit(h)
	}
	go r.checker.keepChecking()
	if err := r.timeHosts("opening stores", "Open"); err != nil {
		return err
	}
	began := r.clock.Now()
	if err := r.timeHosts("loading the map", "ReportAll"); err != nil {
		return err
	}
	if _, err := r.waitUntil(probe.Replicas.Healthy); err != nil {
		return err
	}
	r.progressf("The replicas took %.1f s to save and index them.", (r.clock.Now() - began).Seconds())
	if err := each(r.crew.loads, r.enlist); err != nil {
		return err
	}
	if err := r.director.copyDisks(); err != nil {
		return err
	}
	return r.waitForFeeds()
}

// enlist waits for a worker to connect, sets its clock and gives it its assignment.
func (r *run) enlist(p *process) error {
	if err := r.crew.await(p); err != nil {
		return err
	}
	if err := r.setClock(r.ctx, p, firstPings); err != nil {
		return err
	}
	assignment := r.assignment
	assignment.Shares, assignment.Processors = p.shares, cmp.Or(p.processors, plainProcessors)
	return p.call(r.ctx, "Assign", &assignment, nil)
}

func (r *run) startLoad() error {
	if err := r.watcher.start(); err != nil {
		return err
	}
	zero := r.clock.Now() + headStart
	r.assignment.Zero, r.result.Schedule = zero, measure.NewSchedule(r.Workload, zero)
	r.watcher.watchUntil(r.result.Schedule.Load.To)
	r.checker.start()
	return each(r.crew.workers(), func(p *process) error { return p.call(r.ctx, "Start", zero, nil) })
}

func (r *run) runLoad() error {
	load := r.result.Schedule.Load
	r.progressf("Set up in %.1f s. Running %q for %v.", load.From.Seconds(), r.Workload.Name, r.Workload.Duration.Duration())
	var seating sync.WaitGroup
	defer seating.Wait()
	seating.Go(r.clearLeadersCores)
	r.sleepUntil(r.ctx, load.From)
	// Events may need proxies, which run here and must not wait for the checks.
	if len(r.Workload.Events) == 0 {
		if r.Listen == "" {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), calmProcessors)))
		}
		var economizing sync.WaitGroup
		defer economizing.Wait()
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		economizing.Go(func() { alarm.Economize(ctx) })
	}
	var running errgroup.Group
	running.Go(r.director.bringOnEvents)
	running.Go(r.measureProcesses)
	running.Go(r.probeNetwork)
	running.Go(r.takeProfiles)
	running.Go(func() error {
		r.showProgress(progressPeriod)
		return nil
	})
	return running.Wait()
}

// finish makes the final checks.
func (r *run) finish() error {
	r.progressf("Checking the map.")
	lastCommit, err := r.drainStores(r.ctx)
	var checks errgroup.Group
	checks.Go(r.checker.finishAbusers)
	checks.Go(func() error {
		r.checkFeeds(lastCommit)
		return nil
	})
	checks.Go(func() error {
		return r.crew.tolerate(r.crew.loads, func(p *process) error { return p.call(r.ctx, "WaitForRouters", none, nil) })
	})
	r.director.checking.Wait()
	if err != nil {
		r.skip(err, string(measure.AckedLost), report.SizeExactWithin, string(measure.StaleWatches), string(measure.StaleRoutes))
	} else {
		r.checkQuiesce(r.ctx, new(quiet))
		r.checker.checkWatches()
	}
	err = errors.Join(checks.Wait(), r.crew.tolerate(r.crew.hosts, func(p *process) error { return p.call(r.ctx, "GiveUp", none, nil) }))
	if !r.crew.whole() {
		r.skip(errIncomplete, string(measure.StaleEpochLookups), string(measure.PartialSizeAnswers), string(measure.InexactSizeAnswers), string(measure.WrongAnswers))
	}
	r.checker.finish()
	r.watcher.finish()
	r.crew.finish()
	return err
}
