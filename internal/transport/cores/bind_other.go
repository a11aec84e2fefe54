//go:build !linux

package cores

// Usable lists nothing: only Linux can bind a process to cores.
func Usable(int) []int { return nil }

// Bind does nothing.
func Bind(int, []int) {}
