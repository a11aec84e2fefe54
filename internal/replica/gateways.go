package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/choice"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// A gateway is listed until it has been silent for gatewayPatience of its periods. Its own clients go
	// round it much sooner, and a change of the list costs a message to every client of the cluster.
	gatewayPatience = 100
	// Every answer to a client's probe holds the list, so it is kept short.
	maxGateways, maxGatewayAddressBytes = 128, 256
)

// gateways lists those that can carry requests to this replica now. Each replica has its own list,
// which is not replicated. Several may give one address, each on its own machine's loopback.
type gateways struct {
	mu      sync.Mutex
	entries []gateway
}

type gateway struct {
	address string
	session *session
	// ready says that it has been told who this replica is, without which it can carry nothing here.
	ready bool
	// silent counts periods in which this replica ran. By the clock, one that was frozen would
	// find every gateway gone, and send all their clients to itself.
	silent int
	// wait is its own figure for a round trip here, or 0 if it gives none.
	wait time.Duration
}

// announce lists a gateway, or keeps it listed.
func (g *gateways) announce(from *session, announcement string) error {
	var address string
	var micros uint32
	_, _ = fmt.Sscanf(announcement, wire.GatewayAnnouncement, &address, &micros) // The wait may be left out.
	if hostport.CheckAdvertised(address) != nil || len(address) > maxGatewayAddressBytes {
		return refusal.Invalid.Because("the gateway's address %.64q is not host:port", address)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	entry := gateway{address: address, session: from, ready: from.introduced, wait: time.Duration(micros) * time.Microsecond}
	switch i := slices.IndexFunc(g.entries, func(e gateway) bool { return e.session == from }); {
	case i >= 0:
		g.entries[i] = entry
	case len(g.entries) == maxGateways:
		return refusal.Overloaded.Because("this replica has its limit of %d gateways", maxGateways)
	default:
		g.entries = append(g.entries, entry)
	}
	return nil
}

// leave takes out the gateway of a connection that has ended, if it was one's.
func (g *gateways) leave(from *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entries = slices.DeleteFunc(g.entries, func(e gateway) bool { return e.session == from })
}

// expire takes out silent gateways until ctx ends.
func (g *gateways) expire(ctx context.Context) {
	for tick := time.Tick(wire.GatewayPeriod); ctx.Err() == nil; <-tick {
		g.mu.Lock()
		for i := range g.entries {
			g.entries[i].silent++
		}
		g.entries = slices.DeleteFunc(g.entries, func(e gateway) bool { return e.silent > gatewayPatience })
		g.mu.Unlock()
	}
}

func (g *gateways) list() (addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, e := range g.entries {
		if e.ready {
			addresses = append(addresses, e.address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// slow returns the gateways whose wait is clearly longer than the median one's.
func (g *gateways) slow() map[string]*quarryv1.SlowGateway {
	g.mu.Lock()
	defer g.mu.Unlock()
	timed := slices.DeleteFunc(slices.Clone(g.entries), func(e gateway) bool { return e.wait == 0 })
	slices.SortFunc(timed, func(a, b gateway) int { return cmp.Compare(a.wait, b.wait) })
	slow := map[string]*quarryv1.SlowGateway{}
	for _, e := range timed {
		if usual := timed[(len(timed)-1)/2].wait; choice.ClearlySlower(e.wait, usual) {
			slow[e.address] = &quarryv1.SlowGateway{WaitMicros: uint32(e.wait.Microseconds()), UsualMicros: uint32(usual.Microseconds())}
		}
	}
	return slow
}
