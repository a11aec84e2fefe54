package workload

import (
	"cmp"
	"slices"
	"time"
)

// The directions of a cut, as its server sees them.
const (
	DirectionIn  = "in"
	DirectionOut = "out"
)

// usualStall is the least time after which Linux sends a lost packet again, if no later one shows the loss.
const usualStall Millis = 200

const maxFactor = 1000

// Ailment is the fields of the events that make a server slow, not dead. Those of the network put a proxy before every
// server of the target's kind, for the whole run. A gateway's or feed server's own calls to other servers go direct, so
// double a gateway's delay to stand for both of its legs.
type Ailment struct {
	// Delay is added to what the server sends and to what it is sent, or to each of its calls to the disk.
	Delay Millis `json:"delay_ms"`
	// LossFraction of its messages, either way, are held for StallMillis. That is 200 by default, though real TCP mends a busy
	// connection sooner.
	LossFraction float64 `json:"loss_fraction"`
	StallMillis  Millis  `json:"stall_ms"`
	Direction    string  `json:"direction"`
	// StoppedFraction is the share of the time in which it may not run, at most 0.95.
	StoppedFraction float64 `json:"stopped_fraction"`
}

// Stall returns how long a lost message is held.
func (a *Ailment) Stall() time.Duration { return cmp.Or(a.StallMillis, usualStall).Duration() }

// Ails reports whether the event makes a server slow, not dead.
func (e *Event) Ails() bool { return e.AilsNetwork() || e.Do == Starve || e.Do == SlowDisk }

// AilsNetwork reports whether the event needs its server's traffic to go through proxies.
func (e *Event) AilsNetwork() bool { return e.Do == Delay || e.Do == Lose || e.Do == OneWayCut }

// HitsReplicas reports whether the event is done to one replica or to all.
func (e *Event) HitsReplicas() bool {
	return e.Target == TargetLeader || e.Target == TargetFollower || e.Target == TargetReplicas
}

func (e *Event) validateLevels(p problems) {
	neededFor := func(field string, given bool, events ...string) {
		needed := slices.Contains(events, e.Do)
		p.refuse(needed && !given, field, "needed for %s", e.Do)
		p.refuse(given && !needed, field, "not for %s", e.Do)
	}
	neededFor("delay_ms", e.Delay != 0, Delay, SlowDisk)
	neededFor("loss_fraction", e.LossFraction != 0, Lose)
	neededFor("direction", e.Direction != "", OneWayCut)
	neededFor("stopped_fraction", e.StoppedFraction != 0, Starve)
	neededFor("factor", e.Factor != 0, Surge)
	p.refuse(e.StallMillis != 0 && e.Do != Lose, "stall_ms", "not for %s", e.Do)
	between(p, "delay_ms", e.Delay, 0, 60_000)
	between(p, "loss_fraction", e.LossFraction, 0, 1)
	between(p, "stall_ms", e.StallMillis, 0, 60_000)
	between(p, "stopped_fraction", e.StoppedFraction, 0, 0.95)
	if e.Direction != "" {
		p.oneOf("direction", e.Direction, DirectionIn, DirectionOut)
	}
	if e.Factor != 0 {
		between(p, "factor", e.Factor, 1, maxFactor)
	}
}

// WithZonesSplit returns a copy in which each event of a zone is done to its stores, and has another
// for each of its servers. Those come last, so that the file's events keep their numbers.
func (w *Workload) WithZonesSplit() *Workload {
	split := *w
	split.Events = slices.Clone(w.Events)
	for i, e := range w.Events {
		if e.Target != TargetZone {
			continue
		}
		split.Events[i].Target, split.Events[i].Fraction = TargetStores, 1.0/3
		add := func(target string, present bool) {
			if e.Target, e.TakeoverMillis = target, nil; present {
				split.Events = append(split.Events, e)
			}
		}
		add(TargetLeader, true)
		add(TargetFeedServer, len(w.Subscribers) > 0)
		add(TargetGateway, w.Cluster.Gateways > 0)
	}
	return &split
}
