package cores

import "time"

// stint is how long a long job works before it gives way.
const stint = 150 * time.Microsecond

// LongJob is work that keeps a core for milliseconds. The kernel often queues a waking thread behind it though other cores are
// idle, and looks again only at its next tick. Go wakes no further thread until that one has run, so the whole process
// stalls. See journal/requests/leader-stalls.md. The zero value is ready, for one goroutine at a time.
type LongJob struct{ gaveWay time.Time }

// Step is called between small pieces of the work, and gives way once in a stint.
func (j *LongJob) Step() {
	if time.Since(j.gaveWay) >= stint {
		GiveWay()
		j.gaveWay = time.Now()
	}
}
