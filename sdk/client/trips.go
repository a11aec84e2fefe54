package client

import (
	"math/rand/v2"
	"time"

	"quarry.example/quarry/internal/transport/wire"
)

// trips tells the leader of the mean round trip of a store's short messages, from which it knows whether gateways are needed.
type trips struct {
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
		answered.answeredOn.Send(wire.OpTrip, wire.AppendUints(nil, uint64(t.sum.Microseconds())/uint64(t.count)), unheeded{})
		t.due, t.sum, t.count = now.Add(wire.TripPeriod), 0, 0
	}
}
