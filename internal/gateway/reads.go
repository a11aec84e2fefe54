package gateway

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

// idlePings is how often a link for lookups is pinged between two looks at whether it is still needed.
const idlePings = int(10 * time.Second / wire.GatewayPeriod)

// keepReads keeps links for lookups beside l, for as long as l lasts. A short lookup can have an answer of megabytes,
// and on one connection the answers to reports would wait behind it. The replica takes each for a reader's.
func (l *link) keepReads(ctx context.Context, cluster uint64, config Config) {
	var carrying sync.WaitGroup
	defer carrying.Wait()
	to := framed.Target{Address: l.conn.Target.Address, ClusterID: cluster}
	for wanted := true; wanted; wanted = l.turns.short.Wait(ctx, wire.GatewayPeriod) && l.conn.Err() == nil {
		opened := make([]*link, l.turns.lacks())
		for i := range opened {
			opened[i] = dialTarget(ctx, to, config)
		}
		refused := false
		for _, reads := range opened {
			if reads.ping() != nil {
				refused = true
				reads.hangUp()
				continue
			}
			sendAll(l.turns.add(reads))
			carrying.Go(func() { l.carryReads(ctx, reads) })
		}
		if refused {
			wake.Sleep(ctx, wire.GatewayPeriod)
		}
	}
}

// carryReads keeps one of l's links for lookups until either fails, or it is no longer needed.
func (l *link) carryReads(ctx context.Context, reads *link) {
	for pings := 1; wake.Sleep(ctx, wire.GatewayPeriod) && l.conn.Err() == nil && reads.ping() == nil; pings++ {
		reads.patience.Store(l.patience.Load())
		if pings%idlePings == 0 && l.turns.retire(reads) {
			break
		}
	}
	sendAll(l.turns.remove(reads))
	reads.hangUp()
}

func (l *link) ping() error {
	_, err := l.conn.Call(wire.OpStatus, nil)
	return err
}

func (l *link) hangUp() {
	l.conn.Fail(refusal.Unavailable.Because("the gateway has lost its connection to %s", l.conn.Target))
}

func sendAll(lookups []heldLookup) {
	for _, held := range lookups {
		held.window.link.send(held.request, held.body)
	}
}
