package topology

import (
	"cmp"
	"slices"
	"time"
)

// idleSpread is the time within which a thrifty client makes the connections that no call waits for.
const idleSpread = 10 * time.Second

// thrift holds back the connections of a client that makes no framed calls, where each costs a handshake. Such clients come
// in thousands, which start together and all hear of an election at once. See journal/requests/handshakes.md.
type thrift struct {
	writes bool
	// stranded tells the next Step that a call needs a replica which has never been heard.
	stranded bool
	// dialAt is when to make the connections that have been held back, or zero if none has.
	dialAt time.Time
}

// Write says that the client has a call for the leader. No replica is then left unheard, in case the endpoints are of different clusters.
func (s *State) Write() { s.thrift.writes = true }

func (s *State) thrifty(now time.Time) bool { return s.config.Handshakes && !now.Before(s.activeUntil) }

func (s *State) untried() []*path {
	return slices.DeleteFunc(slices.Clone(s.paths), func(p *path) bool { return p.Gateway != "" || p.open || !p.heard.IsZero() })
}

// strands reports whether a call that has trouble on a way should have another replica tried. One that has just been asked
// gets longer than silence allows, since a crowd's handshakes wait their turn.
func (s *State) strands(way Way, now time.Time) bool {
	patience := min(lostAfter, s.config.Timeout/4)
	return s.thrifty(now) && !slices.ContainsFunc(s.paths, func(p *path) bool {
		return p.open && (p.pinged.IsZero() && p.way() == way || now.Sub(p.pinged) < patience)
	}) && len(s.untried()) > 0
}

// mayBeStranger reports whether only asking can show that an endpoint is of the cluster that was reached first.
func (s *State) mayBeStranger(p *path) bool { return s.guessed && p.seed && !p.listed }

// mayDial returns the test of whether a way that is wanted may be connected in this Step.
func (s *State) mayDial(now time.Time) func(*path) bool {
	t := &s.thrift
	stranded := t.stranded
	if t.stranded = false; !s.thrifty(now) || !t.dialAt.IsZero() && !now.Before(t.dialAt) {
		t.dialAt = time.Time{}
		return func(*path) bool { return true }
	}
	var next *path
	if untried := s.untried(); len(untried) == len(s.paths) || stranded && len(untried) > 0 {
		next = slices.MinFunc(untried, func(a, b *path) int { return cmp.Compare(s.rank(a.Address), s.rank(b.Address)) })
	}
	return func(p *path) bool {
		if p == next || p.heard.IsZero() && (t.writes || s.mayBeStranger(p)) || !p.heard.IsZero() && now.Before(s.doubtUntil) {
			return true
		}
		if t.dialAt.IsZero() {
			t.dialAt = now.Add(1 + time.Duration(s.random.Int64N(int64(idleSpread))))
		}
		return false
	}
}
