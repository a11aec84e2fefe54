package client

import (
	"hash/maphash"
	"slices"
	"time"
)

const (
	// slowGatewayAfter is how long a gateway may owe an answer although its replica still lists it.
	// The way from this client to the gateway may be broken, which no replica can tell.
	slowGatewayAfter = time.Second
	// A gateway that failed is left alone for a time that doubles while it goes on failing.
	firstShun, longestShun = time.Second, 5 * time.Minute
	// forgiveAfter is how long it must then go without a failure to start afresh.
	forgiveAfter = time.Minute
)

// shunned holds the gateways that have failed this client, by address.
type shunned map[string]shun

type shun struct {
	until  time.Time
	length time.Duration
}

// add records a failure.
func (s shunned) add(gateway string, now time.Time) {
	for address, old := range s {
		if now.Sub(old.until) > forgiveAfter {
			delete(s, address)
		}
	}
	if now.Before(s[gateway].until) {
		return
	}
	length := min(max(2*s[gateway].length, firstShun), longestShun)
	s[gateway] = shun{until: now.Add(length), length: length}
}

// usable returns those of listed that are not shunned now.
func (s shunned) usable(listed []string, now time.Time) []string {
	return slices.DeleteFunc(slices.Clone(listed), func(gateway string) bool { return now.Before(s[gateway].until) })
}

// chooseGateway spreads seeds evenly over gateways, and returns "" if there are none. When one
// comes or goes, only its own share of the seeds moves.
func chooseGateway(seed maphash.Seed, gateways []string) (chosen string) {
	var best uint64
	for _, gateway := range gateways {
		if rank := maphash.String(seed, gateway); rank >= best {
			chosen, best = gateway, rank
		}
	}
	return chosen
}
