package storehost

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/disk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/storefeed"
)

// receiver takes the regions that other hosts hand over.
type receiver struct {
	run       *runner
	clock     *clock
	batches   *batchWriter
	history   *history
	stores    *storeSet
	regions   *regionSet
	reporting *reporting
	writes    *writeSet
	feeds     *feeds
	topology  *topology
	// onStoppedLeader is called for a region that has had to go to a stopped store.
	onStoppedLeader func(row *table.Row, takeover *workload.Dist, now time.Time)

	// receipts holds, by sending host, the numbers of the handovers taken, so that a retry changes nothing.
	receipts map[uint64]*simpb.SimReceipts
}

func (r *receiver) recover(d *disk.Disk) error {
	r.receipts = map[uint64]*simpb.SimReceipts{}
	return d.Receipts(func(from uint64, receipts *simpb.SimReceipts) { r.receipts[from] = receipts })
}

func (r *receiver) Offer(_ context.Context, request *simpb.OfferRequest) (*simpb.OfferResponse, error) {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	if to := r.stores.byID[request.GetStore()]; to == nil || !to.live() {
		return nil, refusal.Unavailable.Because("store %d is not running here", request.GetStore())
	}
	if len(request.GetMergeAt()) > 0 && r.regions.mergeTargetAt(request.GetMergeAt()) == nil {
		return nil, refusal.NotReady.Because("the right neighbour is busy, or has left")
	}
	return &simpb.OfferResponse{}, nil
}

func (r *receiver) Copy(ctx context.Context, request *simpb.CopyRequest) (*simpb.CopyResponse, error) {
	if !r.writes.enabled {
		return nil, errNoWrites
	}
	return &simpb.CopyResponse{}, r.batches.updateAndWait(ctx, func() error {
		for i, version := range request.GetVersions() {
			change := versionFromProto(version)
			r.history.add(&change)
			r.run.yield(i)
		}
		return nil
	})
}

func (r *receiver) Adopt(ctx context.Context, request *simpb.AdoptRequest) (*simpb.AdoptResponse, error) {
	report := region.Report{Region: wire.RegionFromProto(request.GetRegion())}
	if err := errors.Join(report.Validate(), r.validate(&report.Region, request.GetOpenWrites())); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	response := &simpb.AdoptResponse{}
	return response, r.batches.updateAndWait(ctx, func() (err error) {
		response.SinceNanos = int64(r.clock.elapsed())
		from, number := uint64(request.GetFromHost()), request.GetHandover().GetNumber()
		receipts := r.receipts[from]
		if number < receipts.GetSettledBelow() || slices.Contains(receipts.GetNumbers(), number) {
			return nil
		}
		response.Merged, err = r.install(&report.Region, request)
		if err != nil {
			return err
		}
		settled := max(receipts.GetSettledBelow(), request.GetSettledBelow())
		numbers := slices.DeleteFunc(receipts.GetNumbers(), func(n uint64) bool { return n < settled })
		receipts = &simpb.SimReceipts{SettledBelow: settled, Numbers: append(numbers, number)}
		r.receipts[from] = receipts
		r.batches.open.SetReceipts(from, receipts)
		return nil
	})
}

// validate needs no lock.
func (r *receiver) validate(arriving *region.Region, open []*simpb.SimOpenWrite) error {
	if len(arriving.Peers) > table.MaxPeers {
		return errors.New("the region has more peers than a simulated one can")
	}
	for _, w := range open {
		if !r.writes.enabled || !arriving.Range.Contains(w.GetVersion().GetKey()) || w.GetVersion().GetTimestamp() == 0 {
			return errors.New("an open write has no timestamp, or cannot be finished here")
		}
	}
	return nil
}

// install takes a region. The sender cannot have it back, so if its store has stopped or its
// neighbour has gone since the offer, any live store takes it unmerged. If none is live a stopped
// store does, and it waits for a takeover like that store's other regions.
func (r *receiver) install(arriving *region.Region, request *simpb.AdoptRequest) (merged bool, err error) {
	keys := arriving.Range
	if r.regions.table.Overlaps(keys) {
		return false, refusal.NotReady.Because("these keys have come back before the host heard that they had left")
	}
	to, right := r.stores.byID[request.GetHandover().GetStore()], r.regions.mergeTargetAt(keys.End)
	merged = request.GetHandover().GetMerge() && right != nil
	if merged {
		to = r.regions.leaderOf(right)
	} else if to == nil || !to.live() {
		to = cmp.Or(r.stores.randomLive(), to, r.stores.all[0])
	}
	elected := rowOf(arriving)
	elect(&elected, to.id)
	row := r.regions.acquire(elected, keys)
	r.writes.receive(request.GetOpenWrites())
	r.feeds.adopt(to, storefeed.Handover{Range: keys, Promised: region.Timestamp(request.GetPromised()), Open: r.writes.openIn(keys)})
	if merged {
		r.topology.merge(row, right)
	} else {
		r.reporting.announce(row)
	}
	if !to.live() {
		r.onStoppedLeader(row, to.outage.takeover, time.Now())
	}
	return merged, nil
}
