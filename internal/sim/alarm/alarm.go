// Package alarm does work on time, and keeps long jobs out of its way. An idle Go process waits for its timers in whole
// milliseconds, so time.Sleep is up to a millisecond late, and an open-loop load generator would
// add that to every latency it measures.
//
// One goroutine at a time may wait on an Alarm. Any goroutine may close it.
package alarm
