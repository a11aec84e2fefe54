// Package storehost runs many simulated stores in one process. They report to the metadata service
// through the public client, and serve change feeds through the public feed library, as real stores
// would. They split, merge, move and write as a workload says, and take faults when told to.
//
// No process directs the hosts. Each generates the workload's whole stream of tasks from the same
// seed, and executes those whose keys it leads. Whatever a host reports or acknowledges is on its
// disk first, so it may be killed at any moment and opened again on the same folder.
//
// Data is not replicated: a region's peers, at most four, are only names in its reports. So a stopped store's regions are
// taken over by another store on its host, unless none there is live, and a killed host's regions wait for its restart.
//
// The caller opens one Host for each index. Once all are open it calls ReportAll on each, and then
// gives Start the same time on every host. After a restart it does the same, with the same time,
// and applies again any Halt, Resize or StopStores that is still in force. All methods of Host are
// safe for concurrent use.
//
// A host is made of parts, each of which owns its state and uses only parts listed before it:
//
//	runner, clock               the lock, goroutines and timers; the run's time
//	batchWriter, history        group commit to disk; the versions of keys
//	storeSet, regionSet         the stores, and the regions that they lead
//	reporting                   heartbeats and announcements
//	writeSet, timestamper       open writes; their commit timestamps, and the feeds' ticks
//	coordinator, participant    transactions of several keys
//	feeds, topology             each store's change feed; splits, merges and leader changes
//	mover, receiver             moves, and the two ends of a handover between hosts
//	faults                      stopped stores, and takeovers of their regions
//	executor, generator         the workload's tasks
//	obeyer                      the cluster's orders
//
// The runner's one lock guards them all. A part's methods are called with it held, except for gRPC
// handlers, loops, and those whose comment says otherwise.
package storehost

import (
	"context"
	"errors"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/sim/hostcall"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/storefeed"
)

// Host is a running set of simulated stores.
type Host struct {
	run       *runner
	clock     *clock
	disk      *hostdisk.Disk
	peers     *peers
	batches   *batchWriter
	history   *history
	stores    *storeSet
	regions   *regionSet
	reporting *reporting
	writes    *writeSet
	stamper   *timestamper
	faults    *faults
	executor  *executor
	generator *generator
	// participant is asked which open writes belong to transactions that have no timestamp yet.
	participant *participant
	// progressAtDrain is how much the host had done when Drain last returned.
	progressAtDrain uint64
}

// Open loads a host from its folder, or from the initial map if the folder is new. It registers
// the stores and serves the port. ctx bounds only the opening.
func Open(ctx context.Context, cfg Config) (*Host, error) {
	cfg.setDefaults()
	d, record, err := hostdisk.Open(cfg.Dir, cfg.identity(), cfg.Keys.SlotOf, cfg.Logger)
	if err != nil {
		return nil, errors.Join(err, cfg.Port.Close())
	}
	h := &Host{disk: d}
	if err := h.open(ctx, &cfg, record); err != nil {
		return nil, errors.Join(err, cfg.Port.Close(), h.Close())
	}
	return h, nil
}

func (h *Host) open(ctx context.Context, cfg *Config, record *simpb.SimHostRecord) error {
	feeds, mover, receiver := h.assemble(ctx, cfg, record)
	if err := h.stores.register(ctx, cfg.Client, cfg.Address, cfg.Index); err != nil {
		return err
	}
	if err := receiver.recover(h.disk); err != nil {
		return err
	}
	interrupted, err := h.regions.recover(h.disk)
	if err != nil {
		return err
	}
	if cfg.Feeds {
		if err := h.history.buildIndex(cfg.Keys); err != nil {
			return err
		}
		feeds.serve(cfg.Port, cfg.Client.ClusterID(), cfg.TLS != nil, mover.released)
		h.run.spawn(h.stamper.loop)
		h.run.spawn(func() { h.history.trimLoop(cfg.Client) })
	}
	simpb.RegisterSimStoreServiceServer(cfg.Port.GRPC.Server, storeService{
		run: h.run, batches: h.batches, regions: h.regions, stamper: h.stamper,
	})
	calls := new(hostcall.Server)
	simpb.RegisterSimHostServiceServer(calls, hostService{receiver: receiver, participant: h.participant, generator: h.generator})
	cfg.Port.Handle(hostcall.Protocol, calls.Serve)
	h.run.spawn(h.batches.loop)
	h.run.locked(func() {
		for row, handover := range interrupted {
			mover.resume(row, handover)
		}
	})
	obeyer{cfg.Client, h.executor, h.disk}.start()
	h.run.spawn(func() { cfg.Port.Serve(h.run.ctx) })
	return nil
}

// assemble makes the parts, and returns those that only other parts and the services use.
func (h *Host) assemble(ctx context.Context, cfg *Config, record *simpb.SimHostRecord) (*feeds, *mover, *receiver) {
	w, keys, incarnation := cfg.Workload, cfg.Keys, record.GetIncarnation()
	run, rng, counts := newRunner(ctx), w.Rand("host", cfg.Index, int(incarnation)), make(workCounts, len(w.Load))
	h.run, h.clock = run, &clock{end: new(workload.Where).Until(w.Duration)}
	h.peers = newPeers(run.ctx, cfg)
	h.batches = newBatchWriter(run, h.disk, cfg.Dir, record, cfg.Writes)
	h.history = newHistory(run, h.disk, h.batches)
	h.stores = newStoreSet(w, keys, cfg.Index, rng, reporterFactory(cfg, run.fail))
	h.regions = newRegionSet(keys, incarnation, h.stores, h.batches, cfg.Writes)
	h.reporting = &reporting{
		run: run, clock: h.clock, batches: h.batches, stores: h.stores, regions: h.regions, observer: cfg.Reports, rng: rng,
		heartbeats: &w.Heartbeats, delivery: &w.Delivery, maxUnanswered: maxUnanswered,
		sizes: sizer{rng: rng, table: h.regions.table, usual: &w.Cluster.RegionBytes, changedFraction: w.Heartbeats.ChangedFraction},
	}
	h.writes = &writeSet{
		run: run, batches: h.batches, history: h.history, regions: h.regions, counts: counts, enabled: cfg.Feeds,
		ids: idSequence{last: incarnation<<incarnationShift + uint64(cfg.Index), stride: uint64(w.Cluster.StoreHosts)},
	}
	h.stamper = &timestamper{
		run: run, client: cfg.Client, stores: h.stores, writes: h.writes, wake: wake.NewSignal(),
		tickOffset: storefeed.TickInterval * time.Duration(cfg.Index) / time.Duration(w.Cluster.StoreHosts),
	}
	coordinator := &coordinator{run: run, client: cfg.Client, peers: h.peers, keys: keys, room: semaphore.NewWeighted(maxKeysInFlight)}
	h.participant = &participant{run: run, table: h.regions.table, writes: h.writes, tickets: map[uint64]*write{}}
	feeds := &feeds{run: run, history: h.history, stores: h.stores, regions: h.regions, writes: h.writes, reporting: h.reporting}
	topology := &topology{regions: h.regions, reporting: h.reporting, feeds: feeds}
	mover := &mover{
		run: run, client: cfg.Client, peers: h.peers, keys: keys, batches: h.batches, history: h.history, stores: h.stores, regions: h.regions,
		writes: h.writes, feeds: feeds, topology: topology,
		hostIndex: cfg.Index, lastNumber: incarnation << incarnationShift, leaving: map[table.Handle]*move{}, unsettled: map[int]*btree.Set[uint64]{},
	}
	mover.offers, mover.arrivals = newCourier(run, keys, mover.sendOffers), newCourier(run, keys, mover.sendArrivals)
	h.faults = &faults{
		run: run, rng: rng, batches: h.batches, stores: h.stores, regions: h.regions, reporting: h.reporting, writes: h.writes, feeds: feeds, mover: mover,
	}
	receiver := &receiver{
		run: run, clock: h.clock, batches: h.batches, history: h.history, stores: h.stores, regions: h.regions, reporting: h.reporting,
		writes: h.writes, feeds: feeds, topology: topology, onStoppedLeader: h.faults.loseLeader,
	}
	h.executor = &executor{
		run: run, clock: h.clock, rng: rng, client: cfg.Client, peers: h.peers, keys: keys, stores: h.stores, regions: h.regions,
		topology: topology, mover: mover, stamper: h.stamper, coordinator: coordinator, txnIDs: &h.writes.ids,
		counts: counts, backlogs: map[*move]*backlog{},
	}
	h.generator = &generator{
		run: run, clock: h.clock, rng: rng, client: cfg.Client, keys: keys, regions: h.regions, executor: h.executor, streams: newStreams(w, keys),
	}
	return feeds, mover, receiver
}

// Wait returns once the host has failed, with the cause, or has been closed, with nil.
func (h *Host) Wait() error {
	<-h.run.ctx.Done()
	if err := context.Cause(h.run.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Close stops the host as a crash would: what is not yet saved is dropped. It returns the failure
// that had stopped the host, if any.
func (h *Host) Close() error {
	h.run.stop()
	for _, s := range h.stores.all {
		s.reporter.Close()
	}
	h.peers.client.Close()
	return errors.Join(h.Wait(), h.disk.Close())
}
