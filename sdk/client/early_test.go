package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// knownTrips is more round trips than a client needs to know a way.
const knownTrips = 10

// followsEarly has two requests sent, and reports whether the second came before the first was answered.
func (held heldRequests) followsEarly(t *testing.T, first, second func(), answers <-chan error) (early bool) {
	first()
	unanswered := <-held
	second()
	select {
	case next := <-held:
		early = true
		unanswered.answer(t)
		next.answer(t)
	case <-time.After(20 * time.Millisecond):
		unanswered.answer(t)
		(<-held).answer(t)
	}
	require.NoError(t, <-answers)
	require.NoError(t, <-answers)
	return early
}

// awaitEarly tries again and again, since a machine that stalls looks like a full network.
func (held heldRequests) awaitEarly(t *testing.T, first, second func(), answers <-chan error) {
	for deadline := time.Now().Add(time.Minute); ; {
		require.Positive(t, time.Until(deadline))
		for range knownTrips {
			first()
			(<-held).answer(t)
			require.NoError(t, <-answers)
		}
		time.Sleep(20 * time.Millisecond)
		if held.followsEarly(t, first, second, answers) {
			return
		}
	}
}

func TestOnAKnownWayAHeartbeatWaitsOnlyForAnUnansweredOneOfItsRegion(t *testing.T) {
	held, c := startHoldingReplica(t)
	answers := make(chan error, 2)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) { answers <- batch[0].Err }})
	var counter uint64
	report := func(id uint64) func() {
		return func() {
			counter++
			require.NoError(t, reporter.Heartbeat(&region.Report{Counter: counter, Region: region.Region{
				ID: id, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1},
			}}, 0))
			reporter.Flush()
		}
	}
	for range 3 {
		held.awaitEarly(t, report(1), report(2), answers)
		time.Sleep(20 * time.Millisecond)
		require.False(t, held.followsEarly(t, report(1), report(1), answers))
	}
}

func TestOnAKnownWayAReadDoesNotWaitForTheLastMessage(t *testing.T) {
	held, c := startHoldingReplica(t)
	answers := make(chan error, 2)
	ask := func() { c.SizeFunc(t.Context(), region.Range{}, func(_ region.Size, err error) { answers <- err }) }
	held.awaitEarly(t, ask, ask, answers)
}
