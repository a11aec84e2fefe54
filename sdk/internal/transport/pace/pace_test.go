package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// network has senders that always have something to send, all behind one link that passes a message each perMessage.
type network struct {
	senders              int
	distance, perMessage time.Duration
}

type sender struct {
	Pace
	open []struct{ sent, answered time.Time }
}

// longestWait returns the longest that any work waited to be sent and answered, once all has settled.
func (n network) longestWait(paced bool) (longest time.Duration) {
	random, senders := rand.New(rand.NewPCG(1, 2)), make([]sender, n.senders)
	start := time.Unix(1, 0)
	settled, free := start.Add(time.Second), start
	for now := start; now.Before(settled.Add(time.Second)); now = now.Add(100 * time.Microsecond) {
		for _, i := range random.Perm(n.senders) {
			s, silence := &senders[i], time.Duration(0)
			for len(s.open) > 0 && !s.open[0].answered.After(now) {
				s.Note(s.open[0].answered.Sub(s.open[0].sent))
				s.open = slices.Delete(s.open, 0, 1)
			}
			if len(s.open) > 0 {
				if silence = now.Sub(s.open[0].sent); !paced || s.Wait(now, silence) > 0 {
					continue
				}
			}
			due := s.sentAt
			s.Sent(now, silence)
			free = now.Add(max(free.Sub(now), 0) + n.perMessage)
			s.open = append(s.open, struct{ sent, answered time.Time }{now, free.Add(n.distance)})
			if now.After(settled) {
				longest = max(longest, free.Add(n.distance).Sub(due))
			}
		}
	}
	return longest
}

func TestOnARoomyNetworkWorkWaitsForLittleMoreThanItsOwnRoundTrip(t *testing.T) {
	roomy := network{senders: 100, distance: 4 * time.Millisecond, perMessage: time.Microsecond}
	require.GreaterOrEqual(t, roomy.longestWait(false), 2*roomy.distance)
	require.Less(t, roomy.longestWait(true), roomy.distance*3/2)
}

func TestOnAFullNetworkSendersWaitForTheirAnswers(t *testing.T) {
	for _, perMessage := range []time.Duration{100 * time.Microsecond, 200 * time.Microsecond, time.Millisecond} {
		full := network{senders: 100, distance: 4 * time.Millisecond, perMessage: perMessage}
		require.LessOrEqual(t, full.longestWait(true), full.longestWait(false), perMessage)
	}
}

func settledOn(trip time.Duration) (p Pace) {
	for range usualTrips {
		p.Note(trip)
	}
	return p
}

func TestASilentServerIsSentNothingOnceItIsARoundTripLate(t *testing.T) {
	const trip = 5 * time.Millisecond
	p, start := settledOn(trip), time.Unix(1, 0)
	for silence := time.Duration(0); silence < time.Second; silence += 100 * time.Microsecond {
		if now := start.Add(silence); p.Wait(now, silence) <= 0 {
			require.Less(t, silence, 2*trip)
			p.Sent(now, silence)
		}
	}
}

func TestAQuietSendersSecondMessageWaitsForNoQueue(t *testing.T) {
	p, now := settledOn(20*time.Millisecond), time.Unix(1, 0)
	p.Note(time.Millisecond)
	p.Sent(now, 0)
	require.LessOrEqual(t, p.Wait(now, 0), time.Duration(0))
	p.Sent(now, 0)
	require.Greater(t, p.Wait(now, 0), 20*time.Millisecond)
}
