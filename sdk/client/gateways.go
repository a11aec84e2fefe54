package client

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// slowGatewayAfter is how long a gateway may owe an answer although its replica still lists it.
	// The way from this client to the gateway may be broken, which no replica can tell.
	slowGatewayAfter = time.Second
	// A shunned gateway's trials back off from the first pause to the longest.
	firstTrialPause, longestTrialPause = 250 * time.Millisecond, time.Minute
)

// chooseGateway spreads seeds evenly over gateways, and returns "" if there are none. When one
// comes or goes, only its own share of the seeds moves.
func chooseGateway(seed maphash.Seed, gateways []string) (chosen string) {
	var best uint64
	for _, gateway := range gateways {
		if rank := maphash.String(seed, gateway); rank >= best {
			chosen, best = gateway, rank
		}
	}
	return chosen
}

// doubt takes a broken connection through a gateway. A gateway also hangs up when the replica is
// gone, so it is shunned only if the replica answers its next probe.
func (d *directory) doubt(way framed.Target) {
	d.mu.Lock()
	for _, m := range d.members {
		if m.address == way.Address && !slices.Contains(m.doubted, way.Gateway) {
			m.doubted = append(m.doubted, way.Gateway)
		}
	}
	d.mu.Unlock()
	d.refresh()
}

// shunAll is for a gateway that is listed and silent. What keeps this client from it, such as a
// firewall, may keep it from the others too, and requests should not wait to find out for each.
func (d *directory) shunAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range d.members {
		d.shun(m.status.GetGateways())
	}
	d.publish()
}

// shun stops using gateways until each passes a trial. The caller holds d.mu, and must publish.
func (d *directory) shun(gateways []string) {
	for _, gateway := range gateways {
		if !d.shunned[gateway] {
			d.shunned[gateway] = true
			go d.awaitTrial(gateway)
		}
	}
}

func (d *directory) awaitTrial(gateway string) {
	for attempt := 0; d.life.Err() == nil && slices.ContainsFunc(d.waysThrough(gateway), d.failsTrial); attempt++ {
		backOff(attempt, firstTrialPause, longestTrialPause)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.shunned, gateway)
	d.publish()
}

// waysThrough returns the way to each replica that lists gateway.
func (d *directory) waysThrough(gateway string) (ways []framed.Target) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range d.members {
		if m.trouble == nil && slices.Contains(m.status.GetGateways(), gateway) {
			ways = append(ways, framed.Target{Address: m.address, ID: m.status.GetId(), ClusterID: d.clusterID, Gateway: gateway})
		}
	}
	return ways
}

func (d *directory) failsTrial(way framed.Target) bool {
	ctx, cancel := context.WithTimeout(d.life, slowGatewayAfter)
	defer cancel()
	_, err := framed.Dial(ctx, way, framed.Options{TLS: d.config.TLS}).Call(wire.OpStatus, nil)
	return err != nil
}
