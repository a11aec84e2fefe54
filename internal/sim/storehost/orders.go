package storehost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

var errStopped = errors.New("the store is stopped")

// obeyer carries out the orders to the host's stores. Its methods that take a context are called without the lock.
type obeyer struct {
	client   *client.Client
	executor *executor
	disk     *hostdisk.Disk
}

// start has each store report on itself and take orders, for as long as the host runs.
func (o obeyer) start() {
	run := o.executor.run
	for _, s := range o.executor.stores.all {
		run.spawn(func() {
			// Stores report out of step, as those on separate machines do.
			run.sleep(time.Second * time.Duration(s.id%64) / 64)
			// A store that has been removed has nothing left to do.
			_ = o.client.RunStore(run.ctx, client.StoreConfig{
				ID: s.id, Meter: &s.meter, OnDraining: func(draining bool) { run.locked(func() { s.draining = draining }) },
				Capacity: func() (total, available uint64, err error) {
					run.locked(func() {
						if !s.live() {
							err = errStopped
						}
					})
					return 0, 0, err
				},
				Vacant: func() (_ region.Mark, vacant bool) {
					run.locked(func() { vacant = s.schedule.Len() == 0 })
					return region.Mark{}, vacant
				},
				// A simulated follower keeps nothing of its regions.
				Regions: func() (led []region.Region, _ error) {
					run.locked(func() {
						o.executor.regions.eachLedBy(s, func(row *table.Row) {
							var report region.Report
							o.executor.regions.describe(&report, row)
							led = append(led, report.Clone())
						})
					})
					return led, nil
				},
				Keys: func(_ context.Context, keys region.Range, yield func([]byte) error) error {
					return o.disk.Contents(keys, hostdisk.Newest, func(live region.Change) error { return yield(live.Key) })
				},
				Obey: func(ctx context.Context, order client.Order) error { return o.obey(ctx, s, &order) },
			})
			run.locked(func() { s.draining = true })
		})
	}
}

// obey returns once the step is on the host's disk.
func (o obeyer) obey(ctx context.Context, s *store, order *client.Order) (err error) {
	run, step := o.executor.run, order.Step()
	var firstID uint64
	if step.Kind == client.Split {
		if firstID, err = o.client.AllocateIDs(ctx, uint64(max(len(step.Keys), 1))); err != nil {
			return err
		}
	}
	result := make(chan error, 1)
	finish := func(err error) { o.executor.regions.batches.afterSave(func() { result <- err }) }
	run.locked(func() {
		row, other := o.guarded(&order.Region), o.guarded(&order.Other)
		switch {
		case row == nil || step.Kind == client.Merge && other == nil:
			finish(client.ErrOutdated)
		case ctx.Err() != nil:
			finish(ctx.Err())
		case o.executor.topology.reporting.clock.halts > 0:
			finish(errors.New("the simulated stores stand still while the map is checked"))
		case !o.executor.regions.changeable(row) || step.Kind == client.Merge && !o.executor.regions.changeable(other):
			finish(fmt.Errorf("store %d is stopped, or is handing the region over", s.id))
		case step.Kind == client.TransferLeader:
			o.executor.mover.start(row, moveTo(step.Store).then(func(moved moveResult) { finish(moved.err) }))
		default:
			finish(o.change(row, other, step, firstID))
		}
	})
	return run.receive(run.ctx, result)
}

// guarded returns the region that is at a guard's epoch and term, or nil.
func (o obeyer) guarded(guard *region.Region) *table.Row {
	if row := o.executor.regions.table.Find(guard.Range.Start); row != nil && row.ID == guard.ID && row.Epoch == guard.Epoch && row.Term == guard.Term {
		return row
	}
	return nil
}

func (o obeyer) change(row, other *table.Row, step client.Step, firstID uint64) error {
	e := o.executor
	keys := e.regions.table.Range(row)
	switch free := slices.Index(row.Peers[:], 0); {
	case step.Kind == client.Split && len(step.Keys) > 0:
		e.topology.split(row, step.Keys, firstID)
	case step.Kind == client.Split:
		cut, ok := e.keys.AppendBetween(nil, e.rng, keys)
		if !ok {
			return errors.New("the region has no key to split at")
		}
		e.topology.split(row, [][]byte{cut}, firstID)
	case step.Kind == client.Merge && e.regions.table.Range(other).EndsAfter(keys.Start):
		e.topology.merge(row, other)
	case step.Kind == client.Merge:
		e.topology.merge(other, row)
	case step.Kind == client.RemovePeer:
		peers := row.Peers
		_ = slices.DeleteFunc(peers[:], func(peer uint32) bool { return uint64(peer) == step.Store })
		o.setPeers(row, peers)
	case free < 0 || step.Store > e.stores.inCluster:
		return fmt.Errorf("a simulated region has at most %d peers, all of them simulated", table.MaxPeers)
	default:
		peers := row.Peers
		peers[free] = uint32(step.Store)
		o.setPeers(row, peers)
	}
	return nil
}

func (o obeyer) setPeers(row *table.Row, peers [table.MaxPeers]uint32) {
	row.Peers, row.Counter = peers, 0
	row.Epoch.ConfVer++
	o.executor.topology.reporting.announce(row)
}
