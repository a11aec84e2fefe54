//go:build !linux

package alarm

// Prompt does nothing: only Linux lets a thread choose the length of its turns on a core.
func Prompt() {}
