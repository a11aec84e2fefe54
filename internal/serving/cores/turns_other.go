//go:build !linux

package cores

// ShortenTurns does nothing: only Linux lets a thread choose the length of its turns on a core.
func ShortenTurns() {}

// GiveWay does nothing: the waits that it cures were found in Linux's scheduler.
func GiveWay() {}

// AwaitTurns does nothing either.
func AwaitTurns(int) {}
