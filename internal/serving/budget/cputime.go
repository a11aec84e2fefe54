//go:build linux || darwin

package budget

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTimeOf returns the time for which work ran on a core.
func cpuTimeOf(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	work()
	return threadTime() - before
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Both systems have this clock.
	return time.Duration(t.Nano())
}
