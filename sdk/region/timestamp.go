package region

import (
	"math"
	"time"
)

// Timestamp orders commits across a cluster. Its high bits are Unix milliseconds and its low 18
// bits count within the millisecond. The service never repeats one or goes back, so the time it
// shows runs ahead of the clock after a clock is set back, and for some seconds after a restore.
type Timestamp uint64

const logicalBits = 18

// TimestampAt returns the first timestamp of t's millisecond.
func TimestampAt(t time.Time) Timestamp {
	return Timestamp(min(max(t.UnixMilli(), 0), math.MaxUint64>>logicalBits)) << logicalBits
}

// Time returns the millisecond that ts belongs to.
func (ts Timestamp) Time() time.Time { return time.UnixMilli(int64(ts >> logicalBits)) }

// A saved bound on timestamps is put this far ahead, so that it is rarely written.
const leastSlack, mostSlack = 10 * time.Millisecond, 10 * time.Second

// Bound returns the highest timestamp for a store to save before it uses ts. Those that are far ahead of the clock
// hardly move, and slack on top of them would add up over restores, each of which allows for it once.
func (ts Timestamp) Bound(now time.Time) Timestamp {
	slack := min(max(now.Add(2*mostSlack).Sub(ts.Time()), leastSlack), mostSlack)
	return TimestampAt(ts.Time().Add(slack))
}
