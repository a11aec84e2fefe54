// Package alarm wakes a goroutine on time. An idle Go process waits for its timers in whole
// milliseconds, so time.Sleep is up to a millisecond late, and an open-loop load generator would
// add that to every latency it measures.
//
// One goroutine at a time may wait on an Alarm. Any goroutine may close it.
package alarm

import (
	"iter"
	"time"
)

// WaitUntil returns true once t has come, or false if the Alarm was closed first.
func (a *Alarm) WaitUntil(t time.Time) bool {
	return a.wait(max(time.Until(t), time.Nanosecond))
}

// Politely counts from 0 to below n, for a long job beside alarms. Every so many items it gives way to
// any thread that has woken on its core, which would otherwise wait for the kernel's next tick.
func Politely(n, every int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for from := 0; from < n; from += every {
			for i := from; i < min(from+every, n); i++ {
				if !yield(i) {
					return
				}
			}
			Yield()
		}
	}
}
