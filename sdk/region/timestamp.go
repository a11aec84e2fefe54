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
