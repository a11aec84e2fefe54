package gateway

import (
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/packets"
)

// The mean is of about the last meanTrips, of which none counts for more than longestTrip. Losses are counted after each windowTrips.
const meanTrips, windowTrips, longestTrip = 50, 10, 100 * time.Millisecond

// wait is how long a replica has lately taken to answer this gateway's announcements. The replica compares its gateways by it.
type wait struct {
	mean  time.Duration
	trips int
	loss  packets.Loss
}

func (w *wait) note(trip time.Duration, on *framed.Conn) {
	w.mean += (min(trip, longestTrip) - w.mean) / meanTrips
	if w.trips++; w.trips%windowTrips == 0 {
		w.loss.EndWindow(on.Packets())
	}
}

func (w *wait) total() time.Duration { return w.mean + w.loss.Cost }
