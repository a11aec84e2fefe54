package storehost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/hostdisk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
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
	onStoppedLeader func(row *table.Row, takeover *takeovers, now time.Time)

	// receipts holds, by sending host, the numbers of the handovers taken, in order, so that a retry changes nothing.
	receipts map[uint64]*simpb.SimReceipts
}

func (r *receiver) recover(d *hostdisk.Disk) error {
	r.receipts = map[uint64]*simpb.SimReceipts{}
	return d.Receipts(func(from uint64, receipts *simpb.SimReceipts) {
		slices.Sort(receipts.GetNumbers())
		r.receipts[from] = receipts
	})
}

func (r *receiver) Offer(_ context.Context, request *simpb.OfferRequest) (*simpb.OfferResponse, error) {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	response := &simpb.OfferResponse{}
	for i, offer := range request.GetOffers() {
		var kept region.Timestamp
		if offer.GetKeys() != nil {
			kept = r.history.keptThrough(wire.RangeFromProto(offer.GetKeys()))
		}
		response.Objections, response.Kept = append(response.Objections, r.objectTo(offer)), append(response.Kept, uint64(kept))
		r.run.yield(i)
	}
	return response, nil
}

func (r *receiver) objectTo(offer *simpb.SimOffer) string {
	if to := r.stores.byID[offer.GetStore()]; to == nil || !to.live() || to.draining {
		return fmt.Sprintf("store %d is not running here", offer.GetStore())
	}
	if len(offer.GetMergeAt()) > 0 && r.regions.mergeTargetAt(offer.GetMergeAt()) == nil {
		return "the right neighbour is busy, or has left"
	}
	return ""
}

func (r *receiver) Copy(ctx context.Context, request *simpb.CopyRequest) (*simpb.CopyResponse, error) {
	if !r.writes.enabled {
		return nil, errNoWrites
	}
	return &simpb.CopyResponse{}, r.batches.updateAndWait(ctx, func() error { return refusal.Invalid.If(r.history.addPacked(request.GetPacked())) })
}

func (r *receiver) Adopt(ctx context.Context, request *simpb.AdoptRequest) (*simpb.AdoptResponse, error) {
	arrivals := request.GetArrivals()
	reports := make([]region.Report, len(arrivals))
	for i, arrival := range arrivals {
		reports[i].Region = wire.RegionFromProto(arrival.GetRegion())
		if err := errors.Join(reports[i].Validate(), r.validate(&reports[i].Region, arrival.GetOpenWrites())); err != nil {
			return nil, refusal.Invalid.If(err)
		}
	}
	response, from := &simpb.AdoptResponse{}, uint64(request.GetFromHost())
	return response, r.batches.updateAndWait(ctx, func() error {
		if r.receipts[from] == nil {
			r.receipts[from] = &simpb.SimReceipts{}
		}
		for i, arrival := range arrivals {
			response.Adoptions = append(response.Adoptions, r.adopt(&reports[i].Region, arrival, r.receipts[from]))
			// The batch may close while the lock is yielded, and no region may be saved without its receipt.
			if i%itemsPerYield == itemsPerYield-1 || i == len(arrivals)-1 {
				r.batches.open.SetReceipts(from, r.receipts[from])
			}
			r.run.yield(i)
		}
		return nil
	})
}

// adopt takes a region unless it has a receipt, and adds that.
func (r *receiver) adopt(arriving *region.Region, arrival *simpb.SimArrival, receipts *simpb.SimReceipts) *simpb.SimAdoption {
	adoption, number := &simpb.SimAdoption{SinceNanos: int64(r.clock.elapsed())}, arrival.GetHandover().GetNumber()
	at, taken := slices.BinarySearch(receipts.GetNumbers(), number)
	switch {
	case taken || number < receipts.GetSettledBelow():
	case r.regions.table.Overlaps(arriving.Range):
		adoption.TooEarly = true
	default:
		adoption.Merged = r.install(arriving, arrival)
		numbers := slices.Insert(receipts.GetNumbers(), at, number)
		receipts.SettledBelow = max(receipts.GetSettledBelow(), arrival.GetSettledBelow())
		settled, _ := slices.BinarySearch(numbers, receipts.GetSettledBelow())
		receipts.Numbers = numbers[settled:]
	}
	return adoption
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
func (r *receiver) install(arriving *region.Region, request *simpb.SimArrival) (merged bool) {
	keys := arriving.Range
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
	r.feeds.adopt(to, row, storefeed.Handover{Range: keys, Promised: region.Timestamp(request.GetPromised()), Proof: request.GetProof(), Open: r.writes.openIn(keys)})
	if merged {
		r.topology.merge(row, right)
	} else {
		r.reporting.announce(row)
	}
	if !to.live() {
		r.onStoppedLeader(row, to.outage.takeovers, time.Now())
	}
	return merged
}
