//go:build !linux

package cores

// Usable returns nil: only Linux binds threads to cores.
func Usable() []int { return nil }

// Bind does nothing.
func Bind(int, []int) {}
