// Package pace says how long a sender's next message waits for the answer to its last. On a roomy network it hardly does.
// As queues form on the way it waits for longer, and once they take two fifths of a round trip, the answer comes first.
// See journal/requests/no-turns.md.
package pace

import "time"

const (
	// The gap between messages lets mostOnTheWay share the way's distance, and grows by gapPerQueued times what each loses in queues.
	mostOnTheWay, gapPerQueued = 3, 2
	// The quickest round trip is taken for the distance, up to farthest. More may be a queue that was there before the sender came.
	farthest = 5 * time.Millisecond
	// leastGap is about as long as a busy server rests between two looks at its sockets.
	leastGap = 500 * time.Microsecond
	// burst messages may follow each other with no gap, so a sender that is mostly quiet waits for nothing.
	burst = 2
	// The usual round trip is the mean of about the last usualTrips.
	usualTrips = 8
)

// Pace is one sender's, on one way. Until it has seen usualTrips it cannot tell a queue from a distance, and has every message wait for the last answer.
type Pace struct {
	trips           int
	quickest, usual time.Duration
	// saved is how many more messages could have left with the last, at sentAt.
	saved  float64
	sentAt time.Time
}

// Note takes a round trip.
func (p *Pace) Note(trip time.Duration) {
	if p.trips == 0 {
		p.quickest = trip
	}
	p.trips = min(p.trips+1, usualTrips)
	p.quickest, p.usual = min(p.quickest, trip), p.usual+(trip-p.usual)/time.Duration(p.trips)
}

// gap takes a silence for a round trip that is at least so long.
func (p *Pace) gap(silence time.Duration) time.Duration {
	distance := min(p.quickest, farthest)
	return max(distance/mostOnTheWay+gapPerQueued*(max(p.usual, silence)-distance), leastGap)
}

// Sent counts a message, whether or not it had to wait.
func (p *Pace) Sent(now time.Time, silence time.Duration) {
	earned := float64(now.Sub(p.sentAt)) / float64(p.gap(silence))
	p.saved, p.sentAt = max(min(p.saved+earned, burst)-1, 0), now
}

// Wait returns how much longer the next message should wait, if no answer comes. silence is for how long one has been owed.
// Ask again then, since the silence will have grown.
func (p *Pace) Wait(now time.Time, silence time.Duration) time.Duration {
	if p.trips < usualTrips {
		return time.Hour
	}
	return time.Duration((1-p.saved)*float64(p.gap(silence))) - now.Sub(p.sentAt)
}
