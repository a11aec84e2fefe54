package topology

import (
	"slices"
	"time"

	"quarry.example/quarry/internal/choice"
)

const (
	// OverdueAfter is half of what a heartbeat or lookup may take, which leaves time for another way.
	OverdueAfter = 10 * time.Millisecond
	// mostWays is how many a client compares, for the leader and for reads.
	mostWays = 4
	// A rival is dialled at some time within dialSpread. One stall makes every client's call overdue, and their handshakes would be the next.
	dialSpread = time.Second
	// resendAfter is how long TCP takes to miss the last packet of a quiet connection.
	resendAfter = 200 * time.Millisecond
	// A gateway holds writes back by design, so the direct way would win races on a good day, and thousands of stores would take it.
	// They are offered it only once slowProbes in a row through gateways have each taken slowProbe.
	slowProbe, slowProbes = 50 * time.Millisecond, 4
)

// Race is a probe to send on a way. It must do no harm, and for reads it must be one, since they wait for more than pings do.
type Race struct {
	Way
	ForReads bool
	number   uint64
	sent     time.Time
}

// contest chooses among the ways that one kind of call could take.
type contest struct {
	*choice.Chooser[Way]
	plan choice.Plan[Way]
	// dialAt is when to connect to the rival, or zero.
	dialAt time.Time
	// slow counts the last probes through gateways, as far as each took slowProbe.
	slow int
}

func (s *State) contest(forReads bool) *contest {
	if forReads {
		return &s.reads
	}
	return &s.writes
}

// Overdue says that a short call has waited for OverdueAfter, and still does.
func (s *State) Overdue(forReads bool, now time.Time) {
	c := s.contest(forReads)
	if p := s.find(c.plan.Rival); p != nil && p.open && p.status != nil {
		c.Overdue()
		// Or probes and copies would pile up on a rival that is frozen.
		p.doubted = p.doubted || p.racing
	} else if c.dialAt.IsZero() {
		c.dialAt = now.Add(time.Duration(s.random.Int64N(int64(dialSpread))))
	}
}

// Raced says that a Race has been answered, and not with a refusal. mended says that its connection made up for a lost packet
// meanwhile. TCP does so at once for one that a probe follows, so the race counts the wait that a call alone would have had.
func (s *State) Raced(race Race, mended bool, now time.Time) {
	if p := s.find(race.Way); p != nil {
		p.racing, p.trip = false, min(p.trip, now.Sub(race.sent))
	}
	c := s.contest(race.ForReads)
	if race.Gateway != "" && now.Sub(race.sent) >= slowProbe {
		c.slow++
	} else if race.Gateway != "" {
		c.slow = 0
	}
	if mended {
		now = now.Add(resendAfter)
	}
	c.Answered(race.number, race.Way, now)
}

// waysTo lists ways to replicas that are equally fit, the preferred first. Each differs from the one before
// in both replica and gateway, if there are two, so that no one slow server spoils both sides of a race.
func (s *State) waysTo(replicas []*path, gateways bool, now time.Time) []Way {
	ways := []Way{{Address: replicas[0].Address}}
	if gateways {
		ways[0].Gateway = s.chooseGateway(replicas[0], now)
	}
	for i := 1; i < mostWays; i++ {
		replica := replicas[i%len(replicas)]
		var working []string
		if gateways {
			working = slices.DeleteFunc(slices.Clone(replica.gateways), func(gateway string) bool {
				p := s.find(Way{replica.Address, gateway})
				return p != nil && p.broken(replica, now)
			})
		}
		if len(working) < 2 {
			working = append(working, "")
		}
		if way := (Way{replica.Address, working[i%len(working)]}); !slices.Contains(ways, way) {
			ways = append(ways, way)
		}
	}
	return ways
}

// withDirectWay adds one without a gateway, after the first two, so that calls go round gateways that are all slow.
func withDirectWay(ways []Way) []Way {
	if slices.ContainsFunc(ways, func(way Way) bool { return way.Gateway == "" }) {
		return ways
	}
	second := min(1, len(ways)-1)
	return slices.Insert(ways, second+1, Way{Address: ways[second].Address})
}

// pick returns the quickest way to one of replicas.
func (s *State) pick(c *contest, replicas []*path, gateways bool, now time.Time) Choice {
	ways := s.waysTo(replicas, gateways, now)
	if c.Alternates = (c == &s.reads || c.slow >= slowProbes) && ways[0].Gateway != ""; c.Alternates {
		ways = withDirectWay(ways)
	}
	c.plan = c.Step(ways, now)
	s.try(c.plan.Use)
	if c.plan.Race != 0 || !c.dialAt.IsZero() && !now.Before(c.dialAt) {
		c.dialAt = time.Time{}
		s.try(c.plan.Rival)
	}
	replica := s.find(Way{Address: c.plan.Use.Address})
	chosen := Choice{Direct: replica.Target, Gateway: c.plan.Use.Gateway, DeafUntil: c.plan.DeafUntil, NewestVersion: replica.status.GetNewestVersion()}
	if chosen.Direct.ClusterID = s.config.ClusterID; c.plan.Rival != c.plan.Use {
		chosen.Rival = c.plan.Rival
	}
	if replicas[0].ID != replica.ID {
		chosen.Shunned = replicas[0].ID
	}
	return chosen
}

// orderRaces follows the rest of a Step, which has opened their ways.
func (s *State) orderRaces(o *Orders, now time.Time) {
	for _, forReads := range []bool{false, true} {
		c := s.contest(forReads)
		for _, way := range []Way{c.plan.Use, c.plan.Rival} {
			if p := s.find(way); c.plan.Race != 0 && p.open {
				p.racing, o.Races = true, append(o.Races, Race{way, forReads, c.plan.Race, now})
			}
		}
		c.plan.Race = 0
		o.wakeAt(c.plan.Next, now)
		o.wakeAt(c.dialAt, now)
	}
}
