package cores

import "golang.org/x/sys/unix"

// Usable lists the cores on which the calling thread may run.
func Usable() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// BindThread keeps a thread, or with 0 the calling one, to some cores. The threads and processes that it starts inherit them.
func BindThread(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// Bind keeps all of a process's threads to some cores. It ignores errors, since any thread may have ended.
func Bind(pid int, cores []int) {
	// The second round finds a thread that was started during the first.
	for range 2 {
		for _, thread := range threads(pid) {
			_ = BindThread(thread, cores)
		}
	}
}
