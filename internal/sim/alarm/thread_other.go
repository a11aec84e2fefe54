//go:build !linux

package alarm

import "time"

// Prompt does nothing: only Linux lets a thread choose the length of its turns on a core.
func Prompt() {}

// SleepOnThread sleeps for d.
func SleepOnThread(d time.Duration) { time.Sleep(d) }
