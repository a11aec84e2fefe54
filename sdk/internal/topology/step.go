package topology

import (
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
)

// Ask is a request for a replica's status, on the way's connection.
type Ask struct {
	Way
	// Watch asks for the answer once the status is no longer the one with this Topology. Otherwise it is a ping.
	Watch    bool
	Topology uint64
}

// Orders are what the caller must do.
type Orders struct {
	View
	// Open lists the ways that are to have a connection. Any other's must be closed, and its answers dropped.
	// So must that of a way in Dial, which gets a new one.
	Open  []Way
	Dial  []framed.Target
	Asks  []Ask
	Races []Race
	// Probes are open ways whose ping is long overdue, though calls have no better one. Each is to be asked on a
	// second connection, and the first closed if only the second answers.
	Probes []framed.Target
	// Guide, unless it is zero, is to be asked where the replicas are. Give its answer to Hint.
	Guide Guide
	// Idle says that the client has stopped making framed calls, and needs no second connection on any way.
	Idle bool
	// Next is when to call Step again, if nothing happens before. It may be zero.
	Next time.Time
}

func (o *Orders) wakeAt(at, now time.Time) {
	if at.After(now) && (o.Next.IsZero() || at.Before(o.Next)) {
		o.Next = at
	}
}

// Step returns what follows from all that the State has been told.
func (s *State) Step(now time.Time) Orders {
	guide := s.searchOn(now)
	s.forget(now)
	active := now.Before(s.activeUntil)
	o := Orders{View: s.choose(active, now), Idle: !active, Guide: guide}
	s.reader = o.Reader.Direct.Address
	watchAll := active || now.Before(s.doubtUntil) || !o.settled || s.thrifty(now) && s.reader != "" && !s.find(Way{Address: s.reader}).open
	o.wakeAt(s.activeUntil, now)
	o.wakeAt(s.doubtUntil, now)
	o.wakeAt(s.search.askAt, now)
	mayDial := s.mayDial(now)
	for _, p := range s.paths {
		// Every endpoint is heard once, in case they are of different clusters.
		wanted := watchAll || p.Address == s.reader || p.seed && p.heard.IsZero()
		if p.Gateway != "" {
			wanted = active && (p.open || p.trial)
		}
		if wanted && (p.open || mayDial(p)) {
			s.tend(p, &o, now)
		} else {
			p.close()
		}
		if p.open {
			o.Open = append(o.Open, p.way())
			s.probe(p, &o, now)
		}
		if p.Address != s.reader {
			p.keptUntil = time.Time{}
		}
		o.wakeAt(p.keptUntil, now)
		p.doubted, p.trial = false, false
	}
	o.wakeAt(s.thrift.dialAt, now)
	s.orderRaces(&o, now)
	return o
}

// forget gives up connections that are dead, and drops the members and gateways that are gone.
func (s *State) forget(now time.Time) {
	for _, p := range s.paths {
		if !p.pinged.IsZero() && !now.Before(s.deadAt(p)) {
			p.givenUp++
			s.fail(p, silence(p), now)
		}
	}
	s.paths = slices.DeleteFunc(slices.Clone(s.paths), func(p *path) bool {
		if p.Gateway == "" {
			return !p.seed && !p.listed && !p.hinted
		}
		replica := s.find(Way{Address: p.Address})
		return replica == nil || replica.ID != p.ID || !slices.Contains(replica.status.GetGateways(), p.Gateway)
	})
}

// probe is rare, since a server that is overloaded also leaves a connection unread, and a new one loses its turn.
func (s *State) probe(p *path, o *Orders, now time.Time) {
	if p.pinged.IsZero() || p.Gateway != "" || p.Address != s.reader && p.Address != o.Leader.Direct.Address {
		return
	}
	due := slices.MaxFunc([]time.Time{p.pinged.Add(lostAfter), p.arrivedBy, p.probed.Add(framed.DeadAfter)}, time.Time.Compare)
	if o.wakeAt(due, now); !now.Before(due) {
		target := p.Target
		target.ClusterID = s.config.ClusterID
		p.probed, o.Probes = now, append(o.Probes, target)
	}
}

func silence(p *path) error { return refusal.Unavailable.Because("%s has not answered", p.Target) }

// tend keeps a way connected, and a replica watched.
func (s *State) tend(p *path, o *Orders, now time.Time) {
	longest := longestRedial
	if now.Before(s.doubtUntil) {
		longest = longestRedialInDoubt
	}
	due := p.heard.Add(backoff(firstPause, longest, p.repeats, p.jitter))
	switch {
	case !p.pinged.IsZero():
	case p.doubted && s.mayPing(p, now):
		p.pinged, o.Asks = now, append(o.Asks, Ask{Way: p.way()})
	case p.open && (p.watching || p.Gateway != ""):
	case now.Before(due) && p.repeats > 0:
		o.wakeAt(due, now)
	case p.open:
		p.watching, o.Asks = true, append(o.Asks, Ask{Way: p.way(), Watch: true, Topology: p.status.GetTopology()})
	default:
		p.open, p.pinged, p.ClusterID = true, now, s.config.ClusterID
		o.Dial, o.Asks = append(o.Dial, p.Target), append(o.Asks, Ask{Way: p.way()})
	}
	if !p.pinged.IsZero() {
		o.wakeAt(p.silentAt(), now)
		o.wakeAt(p.pinged.Add(lostAfter), now)
		o.wakeAt(s.deadAt(p), now)
	}
}
