package gateway

import (
	"context"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

// keepReads keeps a second link beside l, for as long as l lasts. A short lookup can have an answer of megabytes,
// and on one connection the answers to reports would wait behind it. The replica takes the second for a reader's.
func (l *link) keepReads(ctx context.Context, cluster uint64, config Config) {
	goesOn := func() bool { return wake.Sleep(ctx, wire.GatewayPeriod) && l.conn.Err() == nil }
	to := framed.Target{Address: l.conn.Target.Address, ClusterID: cluster}
	for wanted := true; wanted; wanted = goesOn() {
		reads := dialTarget(ctx, to, config)
		for up := true; up; up = goesOn() {
			if _, err := reads.conn.Call(wire.OpStatus, nil); err != nil {
				break
			}
			l.reads.Store(reads)
		}
		reads.conn.Fail(refusal.Unavailable.Because("the gateway has lost its connection to %s", to))
	}
}

// forReads returns the link that lookups take. That is l while the replica has no room for a reader, or while a
// new connection might reach another replica.
func (l *link) forReads() *link {
	if reads := l.reads.Load(); reads != nil && reads.conn.Err() == nil {
		return reads
	}
	return l
}
