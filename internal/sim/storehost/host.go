// Package storehost runs many simulated stores in one process. They report to the metadata service
// through the public client, and serve change feeds through the public feed library, as real stores
// would. They split, merge, move and write as a workload says, and take faults when told to.
//
// No process directs the hosts. Each draws the workload's whole stream of work from the same seed,
// and does the part whose keys it leads. Whatever a host reports or acknowledges is on its disk
// first, so it may be killed at any moment and opened again on the same folder.
//
// The caller opens one Host for each index. Once all are open it calls ReportAll on each, and then
// gives Start the same time on every host.
// After a restart it does the same, with the same time, and applies again any Halt,
// Resize or StopStores that is still in force. All methods are safe for concurrent use.
package storehost

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storeclient"
	"quarry.example/quarry/server/internal/sim/storehost/disk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/server/internal/transport/port"
)

// Label marks a store in the registry as a simulated one. Its value is the index of the store's host.
const Label = "simulated_on_host"

// Config is what one host needs.
type Config struct {
	// Dir is the host's data folder.
	Dir string
	// Port gets the host's services, and is served until the host closes.
	Port *port.Server
	// Address is where others reach Port. It defaults to the port's own.
	Address string
	// TLS is for dialling other hosts.
	TLS      *tls.Config
	Client   *client.Client
	Workload *workload.Workload
	// Keys is the initial map. The caller has reserved its region IDs.
	Keys *keyspace.Map
	// Index says which of the workload's hosts this is, from 0.
	Index int
	// Feeds makes the stores take writes and serve feeds even if the workload asks for neither.
	Feeds bool
	// Reports and Writes are told the truth. Either may be nil.
	Reports ReportWitness
	Writes  WriteWitness
	Logger  *slog.Logger
}

// Host is a running set of simulated stores.
type Host struct {
	cfg  Config
	life uint64
	// ctx ends when the host closes or fails.
	ctx     context.Context
	fail    context.CancelCauseFunc
	running sync.WaitGroup
	alarm   *alarm.Alarm
	disk    *disk.Disk
	peers   *storeclient.Client
	stores  map[uint64]*store
	// ordered holds the same stores by rising ID.
	ordered []*store

	// turnstile is held by the clock while it waits for mu, so that giveWay can let it go first.
	turnstile sync.Mutex
	// mu guards all that follows, and the stores. Holds are short, since heartbeats wait for it.
	mu        sync.Mutex
	rng       *rand.Rand
	table     *table.Table
	clock     clock
	saver     saver
	reports   reports
	load      load
	handovers handovers
	writes    writes
	feeds     feeds
	// stoppedElsewhere counts the faults that keep each store of another host stopped, and stoppedHosts each whole host.
	stoppedElsewhere map[uint64]int
	stoppedHosts     map[int]int
}

// errClosed is why a host that has not failed stops.
var errClosed = errors.New("the store host is closed")

// Open loads a host from its folder, or from the initial map if the folder is new. It registers
// the stores and serves the port. ctx bounds only the opening.
func Open(ctx context.Context, cfg Config) (*Host, error) {
	cfg.setDefaults()
	d, record, err := disk.Open(cfg.Dir, cfg.identity(), cfg.Logger)
	if err != nil {
		return nil, errors.Join(err, cfg.Port.Close())
	}
	h := &Host{
		cfg: cfg, life: record.GetLife(), disk: d, peers: storeclient.New(cfg.Client, cfg.TLS), table: table.New(),
		rng: cfg.Workload.Rand("host", cfg.Index, int(record.GetLife())), stoppedElsewhere: map[uint64]int{}, stoppedHosts: map[int]int{},
	}
	h.ctx, h.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := h.open(ctx, record); err != nil {
		return nil, errors.Join(err, cfg.Port.Close(), h.Close())
	}
	return h, nil
}

func (c *Config) setDefaults() {
	c.Address = cmp.Or(c.Address, c.Port.Address())
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Feeds = c.Feeds || c.Workload.Has(workload.Write) || len(c.Workload.Subscribers) > 0
	if c.Reports == nil {
		c.Reports = nobody{}
	}
	if c.Writes == nil {
		c.Writes = nobody{}
	}
}

// identity tells apart hosts that start from different regions.
func (c *Config) identity() string {
	cluster := c.Workload.Cluster
	return fmt.Sprintf("host %d of %d, with %d stores, %d regions from ID %d and seed %d",
		c.Index, cluster.StoreHosts, cluster.Stores, cluster.Regions, c.Keys.ID(0), c.Workload.Seed)
}

func (h *Host) open(ctx context.Context, record *simpb.SimHostRecord) (err error) {
	if h.alarm, err = alarm.New(); err != nil {
		return err
	}
	context.AfterFunc(h.ctx, h.alarm.Close)
	h.openSaver(record)
	h.openLoad()
	h.openWrites()
	if err := h.openStores(ctx); err != nil {
		return err
	}
	departures, err := h.recover()
	if err != nil {
		return err
	}
	if err := h.openFeeds(); err != nil {
		return err
	}
	simpb.RegisterSimStoreServiceServer(h.cfg.Port.GRPC, storeService{host: h})
	simpb.RegisterSimHostServiceServer(h.cfg.Port.GRPC, hostService{host: h})
	h.running.Go(func() { h.cfg.Port.Serve(h.ctx) })
	h.running.Go(h.keepSaving)
	h.locked(func() {
		for _, d := range departures {
			h.resumeDeparture(d)
		}
	})
	return nil
}

// Wait returns once the host has failed, with the cause, or has been closed, with nil.
func (h *Host) Wait() error {
	<-h.ctx.Done()
	if err := context.Cause(h.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Close stops the host as a crash would: what is not yet saved is dropped. It returns the failure
// that had stopped the host, if any.
func (h *Host) Close() error {
	h.fail(errClosed)
	h.running.Wait()
	for _, s := range h.ordered {
		s.reporter.Close()
	}
	h.peers.Close()
	return errors.Join(h.Wait(), h.disk.Close())
}

// Regions visits the regions that the host leads, in key order, each as it was last reported. The
// report is valid only during its visit, which must not call the host.
func (h *Host) Regions(visit func(*region.Report)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var report region.Report
	for row := range h.table.From(nil) {
		h.describe(&report, row)
		visit(&report)
	}
}

func (h *Host) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

// giveWay is called under the lock with the index of each item of a long job. Every so often it
// lets the clock have the lock. A plain unlock would not, since the job would win it straight back.
func (h *Host) giveWay(item int) {
	if item%holdItems == holdItems-1 {
		h.mu.Unlock()
		h.turnstile.Lock()
		h.mu.Lock()
		h.turnstile.Unlock()
	}
}

// must stops the host on an error that only a bug can cause. Carrying on would blame the metadata
// service for the simulator's mistake.
func (h *Host) must(err error) {
	if err != nil {
		h.fail(err)
	}
}

// pause waits, and reports whether the host is still running.
func (h *Host) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-h.ctx.Done():
	}
	return h.ctx.Err() == nil
}

// pollInterval is how often await looks again.
const pollInterval = 2 * time.Millisecond

// await calls done under the lock until it returns true.
func (h *Host) await(ctx context.Context, done func() bool) error {
	for {
		var finished bool
		if h.locked(func() { finished = done() }); finished {
			return nil
		}
		if !h.pause(pollInterval) || ctx.Err() != nil {
			return cmp.Or(context.Cause(h.ctx), context.Cause(ctx))
		}
	}
}
