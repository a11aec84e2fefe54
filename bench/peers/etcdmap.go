package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// encodeRecord returns the value that etcd holds under a region's start key.
func encodeRecord(r *region.Report) []byte {
	const room = 2 * keyBytes
	value := wire.AppendUints(make([]byte, 0, room), r.ID, r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Leader, r.Bytes, r.Keys)
	return wire.AppendBytes(wire.AppendUints(value, r.Peers...), r.Range.End)
}

func decodeRecord(r *region.Region, record *mvccpb.KeyValue) error {
	d := wire.Decode(record.GetValue())
	r.ID, r.Epoch.Version, r.Epoch.ConfVer, r.Term = d.Uint(), d.Uint(), d.Uint(), d.Uint()
	r.Leader, r.Bytes, r.Keys, r.Peers = d.Uint(), d.Uint(), d.Uint(), r.Peers[:0]
	for range peersPerRegion {
		r.Peers = append(r.Peers, d.Uint())
	}
	r.Range = region.Range{Start: record.GetKey(), End: d.Bytes()}
	return d.Err()
}

// etcdStore has one transaction under way at a time, which keeps a region's reports in order without
// a comparison. Whatever falls due meanwhile shares the next, so batches grow with the load.
type etcdStore struct {
	etcd  *etcd
	conns etcdConns
	store int
	fleet *fleet
	wake  chan struct{}

	mu      sync.Mutex
	waiting []tick
}

// tick is some consecutive turns that fell due together.
type tick struct {
	first, count int
	due          time.Duration
}

func (e *etcd) newStore(_ context.Context, store int, to *fleet) (reporter, error) {
	conns, _, err := e.connect()
	if err != nil {
		return nil, err
	}
	s := &etcdStore{etcd: e, conns: conns, store: store, fleet: to, wake: make(chan struct{}, 1)}
	go s.run()
	return s, nil
}

func (s *etcdStore) report(first, count int, due time.Duration) {
	s.mu.Lock()
	s.waiting = append(s.waiting, tick{first, count, due})
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *etcdStore) run() {
	for {
		select {
		case <-s.etcd.life.Done():
			return
		case <-s.wake:
		}
		for ticks := s.take(); len(ticks) > 0; ticks = s.take() {
			s.send(ticks)
		}
	}
}

// take removes what fits in a transaction, which must not name a key twice.
func (s *etcdStore) take() (ticks []tick) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for room := min(s.etcd.EtcdTxnOps, s.etcd.atlas.owned(s.store)); room > 0 && len(s.waiting) > 0; {
		next := &s.waiting[0]
		count := min(room, next.count)
		ticks, room = append(ticks, tick{next.first, count, next.due}), room-count
		next.first, next.count = next.first+count, next.count-count
		if next.count == 0 {
			s.waiting = s.waiting[1:]
		}
	}
	return ticks
}

func (s *etcdStore) send(ticks []tick) {
	var puts []*etcdserverpb.PutRequest
	var r region.Report
	for _, t := range ticks {
		for n := t.first; n < t.first+t.count; n++ {
			s.etcd.atlas.turn(&r, s.store, n)
			puts = append(puts, &etcdserverpb.PutRequest{Key: r.Range.Start, Value: encodeRecord(&r)})
		}
	}
	s.fleet.fail(s.etcd.commit(s.conns, puts))
	for _, t := range ticks {
		s.fleet.acknowledged(s.store, t.count, t.due)
	}
}

type etcdRouter struct {
	etcd  *etcd
	conns etcdConns
	turn  int
}

func (e *etcd) newRouter() (router, error) {
	conns, turn, err := e.connect()
	return etcdRouter{e, conns, turn}, err
}

// follower is where size queries go, so that they do not hold up the leader's writes.
func (r etcdRouter) follower() etcdserverpb.KVClient {
	skip := 1 + r.turn%max(len(r.conns)-1, 1)
	return etcdserverpb.NewKVClient(r.conns[(r.etcd.reign.Load().member+skip)%len(r.conns)])
}

// lookup asks for the region's exact start key. A router would need a range with a limit of 1, but
// etcd answers that by counting every key in the range.
func (r etcdRouter) lookup(ctx context.Context, i int, done func(*region.Region, error)) {
	r.etcd.background(func() {
		var found region.Region
		response, err := etcdserverpb.NewKVClient(r.conns[r.turn%len(r.conns)]).Range(ctx, &etcdserverpb.RangeRequest{Key: r.etcd.atlas.key(i)})
		switch {
		case err != nil:
		case len(response.GetKvs()) != 1:
			err = fmt.Errorf("wrong answer: %d records for region %d", len(response.GetKvs()), i+1)
		default:
			err = decodeRecord(&found, response.GetKvs()[0])
		}
		done(&found, err)
	})
}

// size only counts, which is the least that etcd can do with a range. A sum needs a scan.
func (r etcdRouter) size(ctx context.Context, from, to int) (region.Size, error) {
	keys := r.etcd.atlas.span(from, to)
	response, err := r.follower().Range(ctx, &etcdserverpb.RangeRequest{Key: keys.Start, RangeEnd: keys.End, CountOnly: true})
	return region.Size{Regions: uint64(response.GetCount())}, err
}

func (r etcdRouter) scan(ctx context.Context, from, to int, visit func(*region.Region)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keys := r.etcd.atlas.span(from, to)
	// The leader is the one member known to be alive after a kill.
	stream, err := etcdserverpb.NewKVClient(r.conns[r.etcd.reign.Load().member]).RangeStream(ctx, &etcdserverpb.RangeRequest{Key: keys.Start, RangeEnd: keys.End})
	var found region.Region
	for err == nil {
		var chunk *etcdserverpb.RangeStreamResponse
		chunk, err = stream.Recv()
		for _, record := range chunk.GetRangeResponse().GetKvs() {
			if err := decodeRecord(&found, record); err != nil {
				return err
			}
			visit(&found)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
