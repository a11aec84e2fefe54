package cores

import "golang.org/x/sys/unix"

// Usable lists the cores that a process may run on, or with 0 those of the calling thread.
func Usable(pid int) (list []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(pid, &set) != nil {
		return nil
	}
	for core := 0; len(list) < set.Count(); core++ {
		if set.IsSet(core) {
			list = append(list, core)
		}
	}
	return list
}

// Bind keeps a process's threads to some cores. It ignores errors: a thread may have ended, and all works without it.
func Bind(pid int, list []int) {
	var set unix.CPUSet
	for _, core := range list {
		set.Set(core)
	}
	for _, thread := range threadsOf(pid) {
		_ = unix.SchedSetaffinity(thread, &set)
	}
}
