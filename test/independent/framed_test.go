package independent

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// The Go client picks its replica and gateway, and avoids those that fail. The calls here use its
// encoding to name both, so that a minority or a thawed leader is also asked through a gateway.

type frameAnswer struct {
	body []byte
	err  error
}

type awaitedFrame chan frameAnswer

func (a awaitedFrame) Answered(_ *framed.Conn, body []byte, err error) {
	a <- frameAnswer{bytes.Clone(body), err}
}

// exchange makes one try at a request.
func exchange(ctx context.Context, conn *framed.Conn, op wire.Op, body []byte) ([]byte, error) {
	answer := make(awaitedFrame, 1)
	conn.Send(op, body, answer)
	select {
	case a := <-answer:
		return a.body, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ask shares one connection among all that ask a replica through this gateway.
func (g *gateway) ask(ctx context.Context, to *replica, op wire.Op, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	g.mu.Lock()
	conn := g.conns[to]
	if conn == nil || conn.Err() != nil {
		conn = framed.Dial(g.cluster.Context(), framed.Target{Address: to.address, ID: to.id, ClusterID: g.cluster.id, Gateway: g.address}, framed.Options{})
		g.conns[to] = conn
	}
	g.mu.Unlock()
	g.named.Add(1)
	return exchange(ctx, conn, op, body)
}

// someGateway is nil for a call that should go straight to its replica. It draws nothing if there are no gateways.
func (c *cluster) someGateway(rng *rand.Rand) *gateway {
	if len(c.gateways) == 0 || rng.IntN(3) == 0 {
		return nil
	}
	return oneOf(rng, c.gateways)
}

func encodeReport(pieces ...region.Report) []byte {
	var encoder wire.ReportEncoder
	for i := range pieces {
		pieces[i].Seen = max(pieces[i].Seen, 1)
		encoder.Add(&pieces[i], i > 0)
	}
	return encoder.Buf
}

// reportByGateway makes one try, and puts the answer in c if there is one.
func (m *mapClients) reportByGateway(g *gateway, to *replica, c *call) (answered bool) {
	c.via = byGateway
	body, err := g.ask(m.ctx, to, wire.OpReport, encodeReport(reportsOf(c.lane, c.report)...))
	if err != nil {
		return false
	}
	position, exceptions, err := wire.DecodeVerdicts(body, len(c.report))
	if err != nil {
		m.t.Errorf("%+v was answered %x: %v", c.report, body, err)
	}
	c.position, c.saved = position, slices.Repeat([]bool{true}, len(c.report))
	for _, exception := range exceptions {
		c.saved[exception.Index] = false
		if exception.Verdict != region.Outdated {
			m.t.Errorf("%+v was answered %+v", c.report, exception)
		}
	}
	return true
}

func (m *mapClients) lookUpByGateway(g *gateway, from *replica, c call) {
	body, err := g.ask(m.ctx, from, wire.OpLookup, wire.AppendQuery(nil, c.query()))
	if err != nil {
		return
	}
	var list wire.SpanList
	if err := list.Decode(new(wire.Decode(body))); err != nil || len(list.Spans) != 1 {
		m.t.Errorf("%+v was answered %x: %v", c, body, err)
		return
	}
	c.via, c.replica, c.back, c.found = byGateway, from.id, now(), pieceOf(c.lane, &list.Spans[0].Region)
	m.calls.add(c)
}

func allocateByGateway(ctx context.Context, g *gateway, to *replica, c *call) error {
	op := wire.OpIDs
	if c.kind == stampCall {
		op = wire.OpTimestamps
	}
	body, err := g.ask(ctx, to, op, wire.AppendUints(nil, c.count))
	c.via, c.replica, c.first = byGateway, to.id, new(wire.Decode(body)).Uint()
	return err
}
