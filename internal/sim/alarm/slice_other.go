//go:build !linux

package alarm

// shortenSlices does nothing: only Linux lets a thread choose the length of its turns on a core.
func shortenSlices() {}

func yieldCore() {}
