package cores

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// promptSlice is the shortest turn on a core that a thread can ask for.
const promptSlice = 100 * time.Microsecond

// ShortenTurns asks that the process's threads, present and future, take short turns on a core. Since
// Linux 6.12 such a thread runs as soon as it wakes, where another waits up to 4 ms for the one that is
// running. It gets no larger share of the time.
func ShortenTurns() {
	for _, thread := range threads(os.Getpid()) {
		setSlice(thread, promptSlice)
	}
}

func threads(pid int) (ids []int) {
	entries, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}

// setSlice ignores errors: a thread may have ended, and all works without it.
func setSlice(thread int, slice time.Duration) {
	if attributes, err := unix.SchedGetAttr(thread, 0); err == nil {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(thread, attributes, 0)
	}
}

// GiveWay lets any thread go first that is queued for this core. If there is none, it costs one system call.
func GiveWay() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// AwaitTurns has a process's threads, present and future, never interrupt another as they wake. They get no smaller share of the time.
func AwaitTurns(pid int) {
	for _, thread := range threads(pid) {
		if attributes, err := unix.SchedGetAttr(thread, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(thread, attributes, 0)
		}
	}
}
