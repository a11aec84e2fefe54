// Package beat is the one rhythm of a feed server's regular work. Waking a thread costs more than most of
// that work, so it is done together, and in an order that lets a change pass through all of it in one beat.
package beat

import "time"

// Every is the time from one beat to the next. Beats fall on its multiples, by the wall clock.
const Every = 15 * time.Millisecond

// How long before a beat relays write, and the log is sealed. Subscribers' rounds are on the beat.
const (
	Relay = 4 * time.Millisecond
	Seal  = 2 * time.Millisecond
)

// Until returns the time until lead before the next multiple of every.
func Until(now time.Time, lead, every time.Duration) time.Duration {
	return every - time.Duration(now.Add(lead).UnixNano())%every
}

// LongestRound is the longest usual time between two rounds of messages to a subscriber.
const LongestRound = 5 * Every
