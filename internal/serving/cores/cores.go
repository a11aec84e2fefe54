// Package cores has a process whose work is in a hurry get a core soon after that work comes. It never gets more of them.
package cores

import "runtime"

// leastProcessors leaves one for the network while another is in a sync, and a third in a long job.
const leastProcessors = 3

// Count returns how many cores the process can use at once.
func Count() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// ShareByThreads has the kernel share a very small machine among the process's goroutines. Go would give each
// 10 ms in turn, read no socket meanwhile, and leave the core idle during a sync. See journal/requests/overload.md.
func ShareByThreads() {
	if now := runtime.GOMAXPROCS(0); processorsFor(now, runtime.NumCPU()) != now {
		runtime.GOMAXPROCS(leastProcessors)
	}
}

// processorsFor keeps a limit that is below the machine's own, since only that holds the process to it.
func processorsFor(limit, machine int) int {
	if limit < machine {
		return limit
	}
	return max(limit, leastProcessors)
}
