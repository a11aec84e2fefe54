package client

import (
	"math/rand/v2"
	"time"
)

// standBySpread keeps many Reporters from connecting to a follower together.
const standBySpread = 3 * time.Second

// standBy gives a Reporter with connections of its own one to each replica that may lead next, as the pool has.
func (l *lane) standBy(now time.Time) {
	if !l.apart || l.audience != leaderOnly || l.failure != nil || now.Before(l.standByAt) {
		return
	}
	if v := l.pool.look(); !l.standByAt.IsZero() {
		for _, way := range v.Heirs {
			if to := v.links[way]; to != nil {
				l.connOn(to)
			}
		}
	}
	l.standByAt = now.Add(rand.N(standBySpread))
}
