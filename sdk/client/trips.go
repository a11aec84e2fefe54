package client

import (
	"math/rand/v2"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

// trips tells the leader of the mean round trip of a store's short messages, from which it knows whether gateways are needed.
type trips struct {
	pool  *pool
	due   time.Time
	sum   time.Duration
	count int
}

func (t *trips) note(answered *call) {
	now := time.Now()
	if t.due.IsZero() {
		t.due = now.Add(rand.N(wire.TripPeriod))
	}
	t.sum, t.count = t.sum+now.Sub(answered.sentAt), t.count+1
	if now.After(t.due) {
		told := toldTrip{pool: t.pool, micros: uint64(t.sum.Microseconds()) / uint64(t.count)}
		answered.answeredOn.Send(wire.OpTrip, wire.AppendUints(nil, told.micros), told)
		t.due, t.sum, t.count = now.Add(wire.TripPeriod), 0, 0
	}
}

type toldTrip struct {
	pool   *pool
	micros uint64
}

// Answered may leave a gateway that is slower than the median store's. The chance is the part of the trip that
// is excess, so a gateway sheds stores in proportion, and they do not all go at once.
func (t toldTrip) Answered(from *framed.Conn, body []byte, err error) {
	d := wire.Decode(body)
	if median := d.Uint(); err == nil && median > 0 && from.Target.Gateway != "" && rand.N(t.micros+1) > median {
		t.pool.step(func(time.Time) { t.pool.state.LeaveGateway(wayOf(from.Target)) })
	}
}
