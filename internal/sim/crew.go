package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/worker"
)

// connectWait is how long a worker that has been started may take to connect.
const connectWait = time.Minute

var none worker.None

// link is a connection to a worker or a keeper.
type link struct {
	worker.Identity
	*rpc.Client
	// patience is the deadline of a call that brings none.
	patience time.Duration
	// hungUp is closed by hangUp.
	hungUp chan struct{}
	once   sync.Once
}

func (r *run) newLink(conn net.Conn) *link {
	return &link{Client: rpc.NewClient(conn), patience: r.patience(), hungUp: make(chan struct{})}
}

func (l *link) hangUp() {
	l.once.Do(func() {
		l.Close()
		close(l.hungUp)
	})
}

// call calls a method. After an error, reply must not be used.
func (l *link) call(ctx context.Context, method string, args, reply any) error {
	if _, has := ctx.Deadline(); !has {
		var cancel context.CancelFunc
		ctx, cancel = withPatience(ctx, l.patience)
		defer cancel()
	}
	done := make(chan error, 1)
	go func() { done <- l.Call(worker.Service+"."+method, args, reply) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s: %w", method, context.Cause(ctx))
	}
}

// patience is how long any call may take that does not wait on purpose. Some go through the whole map.
func (r *run) patience() time.Duration {
	const perRegion = 30 * time.Microsecond
	return lostAfter + time.Duration(r.Workload.Cluster.Regions)*perRegion
}

func withPatience(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, patience, fmt.Errorf("no answer for %v", patience.Round(time.Second)))
}

// process is a replica, a gateway, a feed server or a worker.
type process struct {
	role, name, address string
	index               int
	keeper              *link
	// shares is a load worker's part of the work, and processors what it needs for that.
	shares     worker.Shares
	processors int

	// arrivals delivers the connection of each life of a worker, and worker is the current one.
	arrivals chan *link
	worker   atomic.Pointer[link]
	lost     atomic.Bool
	// clockError bounds that of the worker's run clock, and wallAhead is how far its date is ahead of the coordinator's.
	clockError, wallAhead atomic.Int64
	// waits are the judged ones that a worker has measured. The checker's lock guards them.
	waits measure.Totals
}

func (p *process) call(ctx context.Context, method string, args, reply any) error {
	if err := p.worker.Load().call(ctx, method, args, reply); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

// tell calls the process's keeper.
func (p *process) tell(ctx context.Context, method string, args, reply any) error {
	if err := p.keeper.call(ctx, method, args, reply); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

// each does something for all of processes at once. It returns the first error.
func each(processes []*process, do func(*process) error) error {
	errs := make(chan error, len(processes))
	for _, p := range processes {
		go func() { errs <- do(p) }()
	}
	for range processes {
		if err := <-errs; err != nil {
			return err
		}
	}
	return nil
}

// crew is a run's processes, and the port at which they reach the coordinator.
type crew struct {
	run                                     *run
	replicas, gateways, feeds, hosts, loads []*process
	port                                    *port.Server
	cluster                                 *localcluster.Cluster // nil in a fleet
	keepers                                 chan *link            // those of a fleet, as they connect

	lostWorker atomic.Bool

	mu  sync.Mutex
	all []*process
}

func newCrew(r *run) *crew { return &crew{run: r, keepers: make(chan *link)} }

func (c *crew) workers() []*process { return slices.Concat(c.hosts, c.loads) }

func (c *crew) ofRole(role string) *[]*process {
	return map[string]*[]*process{
		localcluster.RoleMeta: &c.replicas, localcluster.RoleGateway: &c.gateways, localcluster.RoleFeed: &c.feeds,
		localcluster.RoleStoreHost: &c.hosts, localcluster.RoleLoad: &c.loads,
	}[role]
}

// add enrols a process. A worker must be enrolled before it connects.
func (c *crew) add(role, name, address string) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	peers := c.ofRole(role)
	p := &process{role: role, name: name, address: address, index: len(*peers), waits: measure.Totals{}, arrivals: make(chan *link, 1)}
	*peers, c.all = append(*peers, p), append(c.all, p)
	return p
}

func (c *crew) listen(address string) (err error) {
	if c.port, err = port.Listen(address, c.run.TLS); err != nil {
		return err
	}
	c.port.Handle(worker.Protocol, c.greet)
	go c.port.Serve(c.run.ctx)
	return nil
}

// greet hands a new connection to whoever waits for it, and keeps it open until it is done with.
func (c *crew) greet(ctx context.Context, conn net.Conn) {
	l := c.run.newLink(conn)
	defer l.hangUp()
	if security.PeerOf(ctx).May(security.OpRead) != nil || l.call(ctx, "Identify", none, &l.Identity) != nil {
		return
	}
	arrivals := c.keepers
	if !l.Keeper {
		c.mu.Lock()
		i := slices.IndexFunc(c.all, func(p *process) bool { return p.role == l.Role && p.index == l.Index })
		if i >= 0 {
			arrivals = c.all[i].arrivals
		}
		c.mu.Unlock()
		if i < 0 {
			return
		}
	}
	select {
	case arrivals <- l:
	case <-ctx.Done():
	}
	select {
	case <-l.hungUp:
	case <-ctx.Done():
	}
}

// await waits for a worker that has been started to connect.
func (c *crew) await(p *process) error {
	select {
	case l := <-p.arrivals:
		if earlier := p.worker.Swap(l); earlier != nil {
			earlier.hangUp()
		}
		return nil
	case <-time.After(connectWait):
		return fmt.Errorf("%s did not connect within %v", p.name, connectWait)
	case <-c.run.ctx.Done():
		return context.Cause(c.run.ctx)
	}
}

// tolerate is each for the time of the load, when a machine may be lost. Such a process is named in
// the report, and left out from then on. An error that a process returned itself is passed on.
func (c *crew) tolerate(processes []*process, do func(*process) error) error {
	errs := make([]error, len(processes))
	var doing sync.WaitGroup
	for i, p := range processes {
		if p.lost.Load() {
			continue
		}
		doing.Go(func() {
			err := do(p)
			if _, own := errors.AsType[rpc.ServerError](err); own || err == nil || c.run.ctx.Err() != nil {
				errs[i] = err
			} else {
				c.lose(p, err)
			}
		})
	}
	doing.Wait()
	return errors.Join(errs...)
}

func (c *crew) lose(p *process, cause error) {
	if p.lost.Swap(true) {
		return
	}
	if l := p.worker.Load(); l != nil {
		c.lostWorker.Store(true)
		l.hangUp()
	}
	c.run.progressf("Lost %v", cause)
	c.run.record(func(result *report.Run) { result.LostHosts = append(result.LostHosts, cause.Error()) })
}

// whole reports whether no worker is lost.
func (c *crew) whole() bool { return !c.lostWorker.Load() }

// finish adds the processes' waits to the result, and their peak memory, which the final checks may have raised.
func (c *crew) finish() {
	for i, usage := range c.usages() {
		c.run.result.Processes[i].PeakRSSBytes = max(c.run.result.Processes[i].PeakRSSBytes, usage.PeakRSSBytes)
	}
	for i, p := range c.all {
		c.run.result.Processes[i].Waits = report.WaitsOf(p.waits)
	}
}

// usages returns those of all processes, and then the coordinator's.
func (c *crew) usages() []keeper.Usage {
	usages := append(make([]keeper.Usage, len(c.all)), keeper.UsageOf(os.Getpid(), localcluster.UsageOf(os.Getpid())))
	ctx, cancel := context.WithTimeout(c.run.ctx, lostAfter)
	defer cancel()
	_ = c.tolerate(c.all, func(p *process) error { // A keeper returns no error of its own.
		var usage keeper.Usage
		if err := p.tell(ctx, "Usage", none, &usage); err != nil {
			return err
		}
		usages[slices.Index(c.all, p)] = usage
		return nil
	})
	return usages
}

func (c *crew) close() {
	for _, p := range c.all {
		if p.keeper != nil {
			p.keeper.hangUp()
		}
	}
	if c.cluster != nil {
		c.cluster.Close()
	}
}
