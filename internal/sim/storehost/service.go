package storehost

import (
	"context"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// maxPutBytes is the longest value that a user may write.
const maxPutBytes = 1 << 20

// storeService answers the stores' users.
type storeService struct {
	simpb.UnimplementedSimStoreServiceServer
	run     *runner
	batches *batchWriter
	regions *regionSet
	stamper *timestamper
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
	result := make(chan error, 1)
	w := &write{Change: change, result: result}
	s.run.locked(func() { err = s.stamper.beginSingle(w, s.regions.table.Find(w.Key)) })
	if err != nil {
		return 0, err
	}
	if err := s.run.receive(ctx, result); err != nil {
		return 0, refusal.From(err)
	}
	return w.Timestamp, nil
}

// hostService answers other hosts, with the handlers of three parts.
type hostService struct {
	*receiver
	*participant
	*generator
	unimplementedHostService
}

// unimplementedHostService puts gRPC's default handlers one level deeper than the parts', which then win.
type unimplementedHostService struct {
	simpb.UnimplementedSimHostServiceServer
}
