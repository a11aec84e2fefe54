package topology

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

type health int

const (
	up health = iota
	dead
	frozen
)

type server struct {
	health        health
	behind, stuck bool
	// cut says that only gateways reach it.
	cut bool
	// mute says that the client's own connection to it carries nothing more. A new one works.
	mute bool
	// slow makes calls through it overdue, and races take slowRace.
	slow bool
	// lossy makes them overdue too, but a race cures each at once.
	lossy bool
	// leader and term are what a replica last heard, while it was up.
	leader, term uint64
}

// world is a cluster and one client, a millisecond at a time. Replica n is at "rn", and gateway n at "gn".
type world struct {
	*State
	now          time.Time
	servers      map[string]*server
	members      []uint64
	gateways     []string
	leader, term uint64
	// balanced is the replica that "balancer" led to at its last connection.
	balanced uint64

	orders Orders
	asked  []Ask
	asks   int
	dials  int
	// races are answered at their times.
	races map[Race]time.Time
	// slower is added to slowRace.
	slower time.Duration
	probed []string
	guides []Guide
	// calling says that the client makes framed calls.
	calling bool
}

func replicaAt(id uint64) string { return "r" + string(rune('0'+id)) }

func newWorld(config Config, replicas, gateways int) *world {
	config.Timeout = 10 * time.Second
	w := &world{State: New(config), now: time.Unix(1e9, 0), servers: map[string]*server{}, races: map[Race]time.Time{}, leader: 1, term: 1, calling: true}
	for id := range uint64(replicas) {
		w.members, w.servers[replicaAt(id+1)] = append(w.members, id+1), new(server)
	}
	for i := range gateways {
		w.gateways = append(w.gateways, fmt.Sprint("g", i))
		w.servers[w.gateways[i]] = new(server)
	}
	w.step()
	return w
}

func (w *world) elect(id uint64) { w.leader, w.term = id, w.term+1 }

func (w *world) replica(address string) (uint64, *server) {
	id := w.balanced
	if address != "balancer" {
		id = uint64(address[1] - '0')
	}
	return id, w.servers[replicaAt(id)]
}

// healthOf is that of the first server on the way that is not up.
func (w *world) healthOf(way Way) health {
	if way.Gateway != "" && w.servers[way.Gateway].health != up {
		return w.servers[way.Gateway].health
	}
	_, replica := w.replica(way.Address)
	if replica.cut && way.Gateway == "" {
		return dead
	}
	if replica.mute && way.Gateway == "" {
		return frozen
	}
	return replica.health
}

func (w *world) status(address string) *quarryv1.StatusResponse {
	id, r := w.replica(address)
	status := &quarryv1.StatusResponse{
		ClusterId: 7, Id: id, Leader: r.leader, Term: r.term, Serving: slices.Contains(w.members, id), Behind: r.behind, Stuck: r.stuck, Gateways: w.gateways,
	}
	for _, member := range w.members {
		status.Members = append(status.Members, &quarryv1.Member{Id: member, Address: replicaAt(member)})
	}
	status.Topology = w.digest(address)
	return status
}

// digest changes with the status. Each change of members brings a new last one.
func (w *world) digest(address string) uint64 {
	_, r := w.replica(address)
	return r.term<<16 | r.leader<<12 | w.members[len(w.members)-1]<<4 | protowire.EncodeBool(r.behind)<<1 | protowire.EncodeBool(r.stuck)
}

func (w *world) step() {
	w.orders = w.Step(w.now)
	if w.orders.Guide != (Guide{}) {
		w.guides = append(w.guides, w.orders.Guide)
	}
	w.dials += len(w.orders.Dial)
	w.asked = slices.DeleteFunc(w.asked, func(ask Ask) bool { return !slices.Contains(w.orders.Open, ask.Way) })
	for _, target := range w.orders.Dial {
		w.asked = slices.DeleteFunc(w.asked, func(ask Ask) bool { return ask.Way == Way{target.Address, target.Gateway} })
		if target.Address == "balancer" {
			w.balanced = w.members[w.random.IntN(len(w.members))]
		} else if target.Gateway == "" {
			w.servers[target.Address].mute = false
		}
	}
	for _, race := range w.orders.Races {
		if w.races[race] = w.now; w.isSlow(race.Way) {
			w.races[race] = w.now.Add(slowRace + w.slower)
		}
	}
	for _, target := range w.orders.Probes {
		w.probed = append(w.probed, target.Address)
	}
	w.asked, w.asks = append(w.asked, w.orders.Asks...), w.asks+len(w.orders.Asks)
}

const slowRace = 30 * time.Millisecond

func (w *world) isSlow(way Way) bool {
	_, replica := w.replica(way.Address)
	return replica.slow || way.Gateway != "" && w.servers[way.Gateway].slow
}

func (w *world) isLossy(way Way) bool {
	_, replica := w.replica(way.Address)
	return replica.lossy || way.Gateway != "" && w.servers[way.Gateway].lossy
}

func (w *world) run(length time.Duration, each func()) {
	for end := w.now.Add(length); w.now.Before(end); w.now = w.now.Add(time.Millisecond) {
		for _, s := range w.servers {
			if s.health == up {
				s.leader, s.term = w.leader, w.term
			}
		}
		w.answer()
		if w.calling && w.now.UnixMilli()%StallAfter.Milliseconds() == 0 {
			w.call()
		}
		if !w.orders.Next.IsZero() && !w.now.Before(w.orders.Next) {
			w.step()
		}
		if each != nil {
			each()
		}
	}
}

// answer gives the client one answer, if any is due.
func (w *world) answer() {
	for race, at := range w.races {
		if w.now.After(at) && w.healthOf(race.Way) == up {
			delete(w.races, race)
			w.Raced(race, w.isLossy(race.Way), w.now)
			w.step()
		}
	}
	for i, ask := range w.asked {
		var err error
		switch w.healthOf(ask.Way) {
		case frozen:
			continue
		case dead:
			err = refusal.Unavailable.Because("connection refused")
		case up:
		}
		if err != nil || !ask.Watch || w.digest(ask.Address) != ask.Topology {
			w.asked = slices.Delete(w.asked, i, i+1)
			w.Answered(ask, w.status(ask.Address), err, w.now)
			w.step()
			return
		}
	}
}

// call doubts the ways on which calls would fail or stall.
func (w *world) call() {
	w.Use(w.now)
	for i, choice := range []Choice{w.orders.Leader, w.orders.Reader} {
		if choice.Err != nil || w.healthOf(choice.Way()) != up {
			w.Doubt(choice.Way(), w.now)
		} else if w.isSlow(choice.Way()) || w.isLossy(choice.Way()) {
			w.Overdue(i == 1, w.now)
		}
	}
	w.step()
}
