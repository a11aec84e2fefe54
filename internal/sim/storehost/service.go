package storehost

import (
	"context"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// maxPutBytes is the longest value that a user may write.
const maxPutBytes = 1 << 20

// storeService answers the stores' users.
type storeService struct {
	simpb.UnimplementedSimStoreServiceServer
	host *Host
}

func (s storeService) Put(ctx context.Context, request *simpb.PutRequest) (*simpb.PutResponse, error) {
	if length := len(request.GetValue()); length > maxPutBytes {
		return nil, refusal.Invalid.Because("a value of %d bytes is past the limit of %d", length, maxPutBytes)
	}
	committed, err := s.commit(ctx, region.Change{Key: request.GetKey(), Value: request.GetValue()})
	return &simpb.PutResponse{CommitTimestamp: uint64(committed)}, err
}

func (s storeService) Delete(ctx context.Context, request *simpb.DeleteRequest) (*simpb.DeleteResponse, error) {
	committed, err := s.commit(ctx, region.Change{Key: request.GetKey(), Deleted: true})
	return &simpb.DeleteResponse{CommitTimestamp: uint64(committed)}, err
}

func (s storeService) commit(ctx context.Context, change region.Change) (_ region.Timestamp, err error) {
	h, result := s.host, make(chan error, 1)
	w := &write{Change: change, result: result}
	if h.locked(func() { err = h.beginAlone(w, h.table.Find(w.Key)) }); err != nil {
		return 0, err
	}
	if err := h.outcome(ctx, result); err != nil {
		return 0, refusal.From(err)
	}
	return w.Timestamp, nil
}

func (s storeService) Move(ctx context.Context, request *simpb.MoveRequest) (*simpb.MoveResponse, error) {
	h, result := s.host, make(chan error, 1)
	keys, to := wire.RangeFromProto(request.GetRange()), request.GetStore()
	if stores := uint64(h.cfg.Workload.Cluster.Stores); to == 0 || to > stores {
		return nil, refusal.Invalid.Because("there is no simulated store %d: they are numbered from 1 to %d", to, stores)
	}
	finish := func(err error) { h.afterSave(func() { result <- err }) }
	h.locked(func() {
		switch row := h.table.Find(keys.Start); {
		case row == nil || row.State != table.Settled || h.leaderOf(row).stop != nil:
			result <- refusal.Unavailable.Because("no live store here leads the region, or it is being handed over")
		case !h.table.Range(row).Equal(keys):
			result <- refusal.NotFound.Because("the region has split or merged")
		case uint64(row.Leader) == to:
			finish(nil)
		default:
			h.move(row, &departure{handover: &simpb.SimHandover{Store: to}, result: finish})
		}
	})
	if err := h.outcome(ctx, result); err != nil {
		return nil, refusal.From(err)
	}
	return &simpb.MoveResponse{}, nil
}
