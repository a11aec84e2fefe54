package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/recall"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// forgetAfter is how long the others must go on without naming a replica before it is left alone.
const forgetAfter = time.Minute

// listPatience is how long a page of revocations may hold up the next announcement.
const listPatience = time.Second

// replicaID is how a client names a replica. It never gives an address, so a gateway dials only members.
type replicaID struct{ cluster, member uint64 }

// replicas keeps a link to each endpoint, and to every member that one of them names.
type replicas struct {
	config  Config
	running sync.WaitGroup
	gate    *recall.Gate

	mu    sync.Mutex
	links map[replicaID]*link
	// named says when each address was last listed as a member, and lastNamed when any was.
	named     map[string]time.Time
	lastNamed time.Time
	// served is the last status of a replica that served, which came at servedAt.
	served   *quarryv1.StatusResponse
	servedAt time.Time
	// revocations are by cluster.
	revocations map[uint64]*security.RevocationReader
}

func newReplicas(life context.Context, config Config) *replicas {
	r := &replicas{config: config, links: map[replicaID]*link{}, named: map[string]time.Time{}, revocations: map[uint64]*security.RevocationReader{}}
	r.gate = recall.NewGate(life, config.TLS, func() (uint64, []string) {
		r.mu.Lock()
		defer r.mu.Unlock()
		return 0, slices.Collect(maps.Keys(r.named))
	})
	return r
}

// start keeps the links until ctx ends. Its result waits for that.
func (r *replicas) start(ctx context.Context) (wait func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, address := range r.config.Endpoints {
		r.name(ctx, address)
	}
	r.running.Go(func() { r.search(ctx) })
	return r.running.Wait
}

func (r *replicas) name(ctx context.Context, address string) {
	if _, known := r.named[address]; !known {
		r.running.Go(func() { r.keep(ctx, address) })
	}
	r.lastNamed = time.Now()
	r.named[address] = r.lastNamed
}

// keep announces the gateway to one replica for as long as it is a member, dialling it as needed.
func (r *replicas) keep(ctx context.Context, address string) {
	var l *link
	var trouble string
	var waited wait
	for due := time.Now(); ctx.Err() == nil && !r.forget(address); time.Sleep(time.Until(due)) {
		if l == nil {
			l = dialLink(ctx, address, r.config)
		}
		status, err := l.announce(fmt.Sprintf(wire.GatewayAnnouncement, r.config.Advertise, waited.total().Microseconds()))
		waited.note(time.Since(due), l.conn)
		// A steady period could keep in step with a CPU quota, and never meet its stops.
		due = time.Now().Add(wire.GatewayPeriod/2 + rand.N(wire.GatewayPeriod))
		if err == nil {
			l.patience.Store(int64(patienceOf(address, status.GetGateways())))
			knowsRevoked := r.readRevocations(ctx, l, status) == nil
			if knowsRevoked && status.GetId() != 0 && status.GetId() == status.GetLeader() && status.GetServing() {
				r.gate.Open()
			}
			r.learn(ctx, l, status, knowsRevoked)
			trouble = ""
			continue
		}
		if err.Error() != trouble && ctx.Err() == nil {
			trouble = err.Error()
			r.config.Logger.Warn("cannot carry requests to a replica", "address", address, "cause", err)
		}
		// A replica that has its limit of gateways is asked again on the same connection.
		if !errors.Is(err, refusal.Overloaded) {
			r.drop(l, err)
			l = nil
		}
	}
	if l != nil {
		r.drop(l, refusal.Unavailable.Because("%s is no longer a member", address))
	}
}

// readRevocations puts in force those that a status tells of. The replica cannot, since it sees only the gateway's certificate.
func (r *replicas) readRevocations(ctx context.Context, l *link, status *quarryv1.StatusResponse) error {
	r.mu.Lock()
	reader := r.revocations[status.GetClusterId()]
	if reader == nil {
		reader = &security.RevocationReader{TLS: r.config.TLS}
		r.revocations[status.GetClusterId()] = reader
	}
	r.mu.Unlock()
	// The link takes one round trip however far away the replica is, but its read needs a majority.
	unread := reader.CatchUp(status.GetLastRevocation(), func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, listPatience)
		defer cancel()
		page := new(quarryv1.ListRevocationsResponse)
		return page, l.conn.Ask(ctx, wire.OpRevocations, request, page)
	})
	if unread == nil {
		return nil
	}
	if err := recall.From(ctx, l.conn.Target.Address, status.GetClusterId(), reader); err != nil {
		return err
	} else if reader.Lacks(status.GetLastRevocation()) {
		return errors.New("the address has led to a replica that is further behind")
	}
	return nil
}

// learn looks for new members. If the gateway knows whom the replica has revoked, it offers the link to the clients that name that one.
func (r *replicas) learn(ctx context.Context, l *link, status *quarryv1.StatusResponse, knowsRevoked bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if status.GetServing() && status.GetLeader() != 0 {
		r.served, r.servedAt = status, time.Now()
	}
	id, direct := replicaID{cluster: status.GetClusterId(), member: status.GetId()}, false
	for _, member := range status.GetMembers() {
		r.name(ctx, member.GetAddress())
		direct = direct || member.GetId() == id.member && member.GetAddress() == l.conn.Target.Address
	}
	// Any other address may be a balancer's, which takes the next connection elsewhere.
	if knowsRevoked && id.member != 0 && (direct || r.links[id] == nil) {
		r.links[id] = l
	}
	if direct && !l.paired {
		l.paired = true
		r.running.Go(func() { l.keepReads(ctx, id.cluster, r.config) })
	}
}

func (r *replicas) drop(l *link, cause error) {
	l.conn.Fail(refusal.Unavailable.Because("%s", refusal.From(cause).Cause))
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.links, func(_ replicaID, other *link) bool { return other == l })
}

// forget reports whether address has left the cluster. If it comes back, it is as a new one.
func (r *replicas) forget(address string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	gone := r.lastNamed.Sub(r.named[address]) > forgetAfter && !slices.Contains(r.config.Endpoints, address)
	if gone {
		delete(r.named, address)
	}
	return gone
}

// find returns the link to a replica, or nil.
func (r *replicas) find(id replicaID) *link {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.links[id]
}

func (r *replicas) connected() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.links)
}
