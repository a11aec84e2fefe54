package main

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	etcdProbeEvery = 20 * time.Millisecond
	// etcdWindow is a fixed flow-control window, which spares gRPC the pings that would size one.
	etcdWindow = 16 << 20
	// maxPuts is the most puts under way. With more, etcd's queue outlasts its request timeout, and
	// the retries keep it full.
	maxPuts = 1 << 17
	// maxIdlers keeps the goroutines of an overloaded trial from slowing the collector in later ones.
	maxIdlers = 1024
)

// etcd drives an etcd cluster through its gRPC API. etcd's Go client would spread writes over the
// members and wait out a lost proposal, so this one finds the leader as Quarry's client does.
type etcd struct {
	*options
	life  context.Context
	atlas *atlas

	// shared and clients are used only while setting up, by one goroutine.
	shared  []etcdConns
	clients int

	// idle takes a call for any goroutine that is waiting for one.
	idle   chan func()
	idlers atomic.Int32

	puts *semaphore.Weighted

	electing sync.Mutex
	reign    atomic.Pointer[reign]
	// applied has each member's applied index.
	applied []atomic.Uint64
}

// etcdConns has a connection for each member, which opens on first use.
type etcdConns []*grpc.ClientConn

// reign is one leader's term. Its context ends when a later one is found.
type reign struct {
	ctx    context.Context
	end    context.CancelFunc
	member int
	term   uint64
}

func openEtcd(ctx context.Context, o *options, a *atlas) (service, error) {
	e := &etcd{options: o, life: ctx, atlas: a, idle: make(chan func()), puts: semaphore.NewWeighted(maxPuts)}
	e.applied = make([]atomic.Uint64, len(o.Endpoints))
	probes, err := e.dial()
	if err != nil {
		return nil, err
	}
	for member, conn := range probes {
		go e.probe(member, etcdserverpb.NewMaintenanceClient(conn))
	}
	_, err = e.leader(ctx)
	return e, err
}

func (e *etcd) dial() (conns etcdConns, err error) {
	for _, endpoint := range e.Endpoints {
		conn, err := grpc.NewClient("passthrough:///"+endpoint,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
			grpc.WithStaticStreamWindowSize(etcdWindow), grpc.WithStaticConnWindowSize(etcdWindow),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(e.life, func() { conn.Close() })
		conns = append(conns, conn)
	}
	return conns, nil
}

// connect returns a new client's connections, and a number that spreads clients over members.
func (e *etcd) connect() (conns etcdConns, turn int, err error) {
	e.clients++
	if e.EtcdConnections > 0 && len(e.shared) == e.EtcdConnections {
		return e.shared[e.clients/len(e.Endpoints)%len(e.shared)], e.clients, nil
	}
	conns, err = e.dial()
	e.shared = append(e.shared, conns)
	return conns, e.clients, err
}

func (e *etcd) probe(member int, status etcdserverpb.MaintenanceClient) {
	for ; e.life.Err() == nil; time.Sleep(etcdProbeEvery) {
		s, err := status.Status(e.life, new(etcdserverpb.StatusRequest))
		if err != nil {
			continue
		}
		e.applied[member].Store(s.GetRaftAppliedIndex())
		if s.GetLeader() == s.GetHeader().GetMemberId() {
			e.elected(member, s.GetRaftTerm())
		}
	}
}

func (e *etcd) elected(member int, term uint64) {
	e.electing.Lock()
	defer e.electing.Unlock()
	old := e.reign.Load()
	if old != nil && old.term >= term {
		return
	}
	ctx, end := context.WithCancel(e.life)
	e.reign.Store(&reign{ctx, end, member, term})
	if old != nil {
		old.end()
	}
}

func (e *etcd) leader(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for ctx.Err() == nil {
		time.Sleep(2 * etcdProbeEvery)
		r := e.reign.Load()
		settled := r != nil
		for member := range e.applied {
			settled = settled && e.applied[member].Load() == e.applied[r.member].Load()
		}
		if settled {
			return r.member, nil
		}
	}
	return 0, errors.New("etcd has no leader that every member has caught up with")
}

// background runs call on an idle goroutine, or else a new one. A gRPC call needs a deep stack, and
// growing one for each lookup would cost the driver more than it can spare.
func (e *etcd) background(call func()) {
	select {
	case e.idle <- call:
	default:
		go func() {
			defer e.idlers.Add(-1)
			for call(); e.idlers.Add(1) <= maxIdlers; call() {
				call = <-e.idle
				e.idlers.Add(-1)
			}
		}()
	}
}

// commit saves some puts in one transaction, retrying until it is acknowledged.
func (e *etcd) commit(conns etcdConns, puts []*etcdserverpb.PutRequest) error {
	request := &etcdserverpb.TxnRequest{Success: make([]*etcdserverpb.RequestOp, len(puts))}
	for i, put := range puts {
		request.Success[i] = &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}
	}
	weight := int64(min(len(puts), maxPuts))
	if err := e.puts.Acquire(e.life, weight); err != nil {
		return err
	}
	defer e.puts.Release(weight)
	for deadline := time.Now().Add(settleTimeout); ; {
		r := e.reign.Load()
		_, err := etcdserverpb.NewKVClient(conns[r.member]).Txn(r.ctx, request)
		if err == nil || e.life.Err() != nil || time.Now().After(deadline) {
			return err
		}
		select {
		case <-r.ctx.Done():
		case <-time.After(etcdProbeEvery):
		}
	}
}
