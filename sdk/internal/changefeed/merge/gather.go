package merge

import (
	"slices"
	"time"

	"quarry.example/quarry/region"
)

// Each server that a subscriber hears costs a handshake and a packet a round, which is as much as some 64 KiB do. So one server
// gathers a feed's keys from the others, unless the feed is heavy: its changes have filled a bucket of heavyBytes, which takes
// draining to empty, and has not yet. Lateness makes no feed heavy, so a crowd that is short of cores adds no connections.
const heavyBytes, draining = 32 << 20, 8 * time.Second

// weight is that bucket.
type weight struct {
	bytes int
	at    time.Time
	heavy bool
}

// leak reports whether the feed has just become heavy.
func (w *weight) leak(size int, now time.Time) bool {
	was := w.heavy
	w.bytes, w.at = min(max(w.bytes-int(min(now.Sub(w.at).Seconds()/draining.Seconds(), 1)*float64(size)), 0), size), now
	w.heavy = w.bytes == size || was && w.bytes > 0
	return w.heavy && !was
}

// choose is cover, but may give all the keys to one server that captures some of them. A server's own feeds never do.
func (f *Feed) choose(keys region.Range, apart bool, now time.Time, allowed func(*offer) bool) []place {
	var near []string
	places := f.cover(keys, now, func(o *offer) bool {
		if isDirect(o) && allowed(o) {
			near = append(near, o.server)
		}
		return allowed(o)
	})
	if apart || f.weight.heavy || f.config.PreviousOf != nil || f.config.Unserved != nil || !slices.ContainsFunc(places, func(p place) bool { return p.server != places[0].server }) {
		return places
	}
	one := f.cover(keys, now, func(o *offer) bool { return o.indirect && slices.Contains(near, o.server) })
	if one[0].gathers = true; one[0].server == "" || slices.ContainsFunc(places, func(p place) bool { return p.server == "" || p.indirect }) {
		return places
	}
	return one
}

// sample returns keys by which to judge a place's server. If that gathers, they are some that it captures.
func (f *Feed) sample(at place, now time.Time) place {
	if at.gathers {
		for _, own := range f.cover(at.keys, now, func(o *offer) bool { return isDirect(o) && o.server == at.server }) {
			if own.server != "" {
				at.keys = own.keys
			}
		}
	}
	return at
}
