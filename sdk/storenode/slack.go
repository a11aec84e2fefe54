package storenode

import (
	"time"

	"quarry.example/quarry/region"
)

// The saved bound on timestamps is put this far ahead, so that it is rarely written.
const leastSlack, mostSlack = 10 * time.Millisecond, 10 * time.Second

// roundUp returns the bound to save for a timestamp. Those that are far ahead of the clock hardly move, and slack on
// top of them would add up over restores, each of which allows for it once.
func roundUp(used region.Timestamp, now time.Time) region.Timestamp {
	slack := min(max(now.Add(2*mostSlack).Sub(used.Time()), leastSlack), mostSlack)
	return region.TimestampAt(used.Time().Add(slack))
}
