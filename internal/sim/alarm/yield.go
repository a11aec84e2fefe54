package alarm

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/server/internal/serving/cores"
)

const (
	// stint is how long a long job works between two rests. It is how late the job can make an Alarm.
	stint = 200 * time.Microsecond
	// itemsPerLook spares cheap items the reading of the clock.
	itemsPerLook = 128
	// mostCores is the largest machine on which jobs rest though they have several processors. With more, another thread is free to keep
	// time, and rests only make the goroutines change threads.
	mostCores = 2
)

// yielded is when one of the process's long jobs last yielded, counted from epoch.
var (
	epoch   = time.Now()
	yielded atomic.Int64
)

// alone says that Economize has left the process one processor.
var alone atomic.Bool

// rests is shared by the process's long jobs. Without an alarm they never rest.
var rests struct {
	sync.Mutex
	alarm *Alarm
}

// Prompt says that the process has times to keep. Its threads ask the kernel to run them as soon as
// they wake, and Yield may sleep.
func Prompt() (err error) {
	cores.ShortenTurns()
	rests.Lock()
	defer rests.Unlock()
	if rests.alarm == nil {
		rests.alarm, err = New()
	}
	return err
}

// Yield is called with the index of each item of a long job. Now and then it lets any thread go first that
// the kernel has put on its core, which would otherwise wait for the next tick. With one processor, or on a small machine, it also sleeps for a moment:
// Go looks for alarms and answers only when a processor has nothing else to run, so runtime.Gosched
// would not let them in. The caller must hold no lock that timely work needs.
func Yield(item int) {
	if item%itemsPerLook == itemsPerLook-1 {
		yieldIfDue()
	}
}

func yieldIfDue() {
	if now := time.Since(epoch); now-time.Duration(yielded.Load()) >= stint {
		yielded.Store(int64(now))
		cores.GiveWay()
		Rest()
	}
}

// Rest lets all that is ready or due go first, unless there are processors to spare.
func Rest() {
	if !alone.Load() && runtime.NumCPU() > mostCores {
		return
	}
	rests.Lock()
	defer rests.Unlock()
	if rests.alarm != nil {
		rests.alarm.WaitUntil(time.Now())
		yielded.Store(int64(time.Since(epoch)))
	}
}
