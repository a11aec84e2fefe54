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
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/storefeed"
)

// hostService answers other hosts.
type hostService struct {
	simpb.UnimplementedSimHostServiceServer
	host *Host
}

func (s hostService) Offer(_ context.Context, request *simpb.OfferRequest) (*simpb.OfferResponse, error) {
	h := s.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if to := h.stores[request.GetStore()]; to == nil || to.stop != nil {
		return nil, refusal.Unavailable.Because("store %d is not running here", request.GetStore())
	}
	if len(request.GetMergeAt()) > 0 && h.rightOf(request.GetMergeAt()) == nil {
		return nil, refusal.NotReady.Because("the right neighbour is busy, or has left")
	}
	return &simpb.OfferResponse{}, nil
}

func (s hostService) Copy(ctx context.Context, request *simpb.CopyRequest) (*simpb.CopyResponse, error) {
	h := s.host
	if !h.cfg.Feeds {
		return nil, errNoWrites
	}
	return &simpb.CopyResponse{}, h.saving(ctx, func() error {
		h.raiseTrimmed(request.GetTrimmed())
		for i, version := range request.GetVersions() {
			change := versionFromProto(version)
			h.saveVersion(&change)
			h.giveWay(i)
		}
		return nil
	})
}

func (s hostService) Adopt(ctx context.Context, request *simpb.AdoptRequest) (*simpb.AdoptResponse, error) {
	h := s.host
	report := region.Report{Region: wire.RegionFromProto(request.GetRegion())}
	if err := errors.Join(report.Validate(), h.checkArrival(&report.Region, request.GetOpenWrites())); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	response := &simpb.AdoptResponse{}
	return response, h.saving(ctx, func() (err error) {
		response.SinceNanos = int64(time.Since(h.clock.zero))
		from, number := uint64(request.GetFromHost()), request.GetHandover().GetNumber()
		receipts := h.handovers.receipts[from]
		if number < receipts.GetSettledBelow() || slices.Contains(receipts.GetNumbers(), number) {
			return nil
		}
		if response.Merged, err = h.arrive(&report.Region, request); err != nil {
			return err
		}
		settled := max(receipts.GetSettledBelow(), request.GetSettledBelow())
		numbers := slices.DeleteFunc(receipts.GetNumbers(), func(n uint64) bool { return n < settled })
		receipts = &simpb.SimReceipts{SettledBelow: settled, Numbers: append(numbers, number)}
		h.handovers.receipts[from] = receipts
		h.saver.batch.SetReceipts(from, receipts)
		return nil
	})
}

func (h *Host) checkArrival(r *region.Region, open []*simpb.SimOpenWrite) error {
	if len(r.Peers) > table.MaxPeers {
		return errors.New("the region has more peers than a simulated one can")
	}
	for _, w := range open {
		if !h.cfg.Feeds || !r.Range.Contains(w.GetVersion().GetKey()) || w.GetVersion().GetTimestamp() == 0 {
			return errors.New("an open write has no timestamp, or cannot be finished here")
		}
	}
	return nil
}

// arrive takes a region. If its store has stopped, or its neighbour has gone, since the offer, any
// live store takes it as it is: the sender cannot have it back. If none is live, it shares the fate
// of the stopped store's other regions.
func (h *Host) arrive(r *region.Region, request *simpb.AdoptRequest) (merged bool, err error) {
	if h.table.Overlaps(r.Range) {
		return false, refusal.NotReady.Because("these keys have come back before the host heard that they had left")
	}
	to, right := h.stores[request.GetHandover().GetStore()], h.rightOf(r.Range.End)
	if merged = request.GetHandover().GetMerge() && right != nil; merged {
		to = h.leaderOf(right)
	} else if to == nil || to.stop != nil {
		to = cmp.Or(h.liveStore(), to, h.ordered[0])
	}
	arriving := rowOf(r)
	elect(&arriving, to.id)
	row := h.addRegion(arriving, r.Range)
	h.noteLed(r.Range)
	h.receiveWrites(request.GetOpenWrites())
	h.adopt(to, storefeed.Handover{Range: r.Range, Promised: region.Timestamp(request.GetPromised()), Open: h.openIn(r.Range)})
	if merged {
		h.join(row, right)
	} else {
		h.announce(row)
	}
	if to.stop != nil {
		h.strand(row, to.stop.takeover, time.Now())
	}
	return merged, nil
}

func (s hostService) Delegate(_ context.Context, request *simpb.DelegateRequest) (*simpb.DelegateResponse, error) {
	h := s.host
	for _, work := range request.GetWork() {
		i := slices.IndexFunc(h.load.streams, func(s *stream) bool { return s.index == int(work.GetEntry()) })
		if i < 0 {
			return nil, refusal.Invalid.Because("stores have no load entry %d", work.GetEntry())
		}
		if err := region.ValidateKey(work.GetKey()); err != nil {
			return nil, refusal.Invalid.If(err)
		}
		h.locked(func() { h.attempt(&task{stream: h.load.streams[i], key: append([]byte{}, work.GetKey()...)}) })
	}
	return &simpb.DelegateResponse{}, nil
}
