// Package topology decides where a client sends its calls, and when it tries them again. It is a pure
// state machine: the caller supplies the time, the connections and the randomness.
//
// Tell the State of each event, then call Step, carry out its orders, and call it again at the time
// that it names. The State asks each replica for its status once, and then waits for the replica to
// push the next. It asks again only when a call has stalled or has no way, to tell a dead connection from a quiet one.
// Among the ways that are not dead, package choice finds the quick one.
package topology

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/choice"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// A client watches every replica for activeFor after a framed call, and for doubtFor after a call
	// has had trouble. Otherwise it keeps one connection.
	activeFor, doubtFor = time.Minute, 2 * time.Second
	// A way is silent once a ping has taken pingSlack more than two of its usual round trips.
	pingSlack, longestTrip = 40 * time.Millisecond, 200 * time.Millisecond
	// A way that has failed is tried again with a backoff, which is shorter while calls have trouble.
	longestRedial, longestRedialInDoubt = time.Second, 250 * time.Millisecond
)

// Way is a replica's address, and a gateway's if it goes through one.
type Way struct{ Address, Gateway string }

// Config is the part of a client's configuration that the State goes by.
type Config struct {
	Endpoints     []string
	OnlyEndpoints bool
	ClusterID     uint64
	Timeout       time.Duration
	// Handshakes says that each connection costs one.
	Handshakes bool
	// Seed spreads clients over followers and gateways.
	Seed uint64
}

// State is what one client knows of its cluster.
type State struct {
	config Config
	random *rand.Rand
	paths  []*path
	// guessed says that the cluster is the first one reached. mixed is then set for good if the endpoints'
	// first connections lead to different clusters, since nothing says which was meant.
	guessed                 bool
	mixed                   error
	activeUntil, doubtUntil time.Time
	// reader is the address that the last Step chose for reads.
	reader string
	// reads and writes choose among the ways that are not dead.
	reads, writes contest
	standsBy      bool
	thrift        thrift
	search        search
	// leaderPings counts those that showed the way of writes to be only slow. The others tell of a new leader unasked.
	leaderPings pingBudget
}

// path is a Way, and what is known of it.
type path struct {
	framed.Target
	// seed says that it is one of the endpoints, and listed that a replica has named it as a member. hinted says that a guide has.
	seed, listed, hinted bool
	// status is the last answer, and failure what has gone wrong since.
	status  *quarryv1.StatusResponse
	failure error
	// gateways are those of the status, in this client's order.
	gateways []string

	// keptUntil is how long it keeps the client's reads though it is behind. Followers that are short of
	// cores are behind by turns, and a crowd that followed that would keep them so.
	keptUntil time.Time

	// open says that it has a connection, and watching that the replica will push its next status there.
	open, watching bool
	// pinged is when the ping that is unanswered was sent, or zero. trip is how long the last one took.
	pinged time.Time
	trip   time.Duration
	// arrivedBy is when a long request that a ping may be behind has had its time.
	arrivedBy time.Time
	// probed is when a second connection was last tried.
	probed time.Time
	// givenUp counts the connections in a row whose ping had no answer.
	givenUp int
	// doubted asks for a ping, and trial for a connection to a gateway.
	doubted, trial bool
	// racing says that its last Race is unanswered.
	racing bool
	// heard is when it last answered or failed, and repeats how often in a row that was no news.
	heard   time.Time
	repeats int
	jitter  float64
}

func (p *path) way() Way { return Way{p.Address, p.Gateway} }

func (p *path) silentAt() time.Time { return p.pinged.Add(pingSlack + 2*p.trip) }

func (p *path) silent(now time.Time) bool { return !p.pinged.IsZero() && !now.Before(p.silentAt()) }

func (s *State) deadAt(p *path) time.Time {
	return p.pinged.Add(max(p.arrivedBy.Sub(p.pinged), 0) + DeadAfter(s.config.Timeout, p.givenUp))
}

// New returns a State that knows only the endpoints.
func New(config Config) *State {
	s := &State{config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
	s.reads.Chooser, s.writes.Chooser = choice.New[Way](config.Seed), choice.New[Way](^config.Seed)
	for _, address := range config.Endpoints {
		s.add(Way{Address: address}).seed = true
	}
	return s
}

// ClusterID returns the cluster that the client talks to, or 0 before it has reached one.
func (s *State) ClusterID() uint64 { return s.config.ClusterID }

func (s *State) find(way Way) *path {
	if i := slices.IndexFunc(s.paths, func(p *path) bool { return p.way() == way }); i >= 0 {
		return s.paths[i]
	}
	return nil
}

func (s *State) add(way Way) *path {
	p := s.find(way)
	if p == nil {
		p = &path{Target: framed.Target{Address: way.Address, Gateway: way.Gateway}}
		s.paths = append(s.paths, p)
	}
	return p
}

// Use says that the client makes framed calls. It need not be said again before the time returned.
func (s *State) Use(now time.Time) (again time.Time) {
	s.activeUntil = now.Add(activeFor)
	return now.Add(activeFor / 2)
}

// StandBy has a way kept open to each replica that may lead next, so that a failover waits for no handshake.
func (s *State) StandBy() { s.standsBy = true }

// Doubt says that a call on this way has stalled or was refused, or with the zero Way that a call has none.
// It needs no Step unless it is news, so calls that go on waiting cost little.
func (s *State) Doubt(way Way, now time.Time) (news bool) {
	// What has silenced one gateway may have cut off all that are connected, and a call must not wait on each in turn.
	troubled := s.find(way)
	cutOff := troubled != nil && way.Gateway != "" && troubled.silent(now)
	for _, p := range s.paths {
		if now.After(s.doubtUntil) {
			p.repeats, news = 0, true
		}
		if p.way() == way || p.way() == (Way{Address: way.Address}) || cutOff && p.Address == way.Address || p.mayHaveRecovered(way, now) {
			p.doubted = s.mayPing(p, now)
			news = news || p.doubted
		}
	}
	s.doubtUntil, s.thrift.stranded = now.Add(doubtFor), s.thrift.stranded || s.strands(way, now)
	return news || s.thrift.stranded
}

// mayHaveRecovered reports whether a call in trouble on a way is kept from this replica by an old status. No call goes
// there, so only a ping can show that the connection on which the next status is awaited has gone silent.
func (p *path) mayHaveRecovered(troubled Way, now time.Time) bool {
	return p.Gateway == "" && now.Sub(p.heard) >= lostAfter && (troubled == Way{} || p.status.GetStuck() || p.trouble() != nil)
}

func (s *State) mayPing(p *path, now time.Time) bool {
	return p.open && p.pinged.IsZero() && now.Sub(p.heard) >= StallAfter && (!p.leads() || s.leaderPings.allows(now))
}

func (p *path) leads() bool { return p.ID != 0 && p.status.GetLeader() == p.ID }

// Sending says until when a long request may hold up the pings on this way.
func (s *State) Sending(way Way, arrivedBy time.Time) {
	if p := s.find(way); p != nil {
		p.arrivedBy = arrivedBy
	}
}

// MetStranger says that a call to this address was refused by another cluster. The address gets no
// more until the client's own has answered there.
func (s *State) MetStranger(address string, refused error, now time.Time) {
	if p := s.find(Way{Address: address}); p != nil {
		s.fail(p, refused, now)
	}
}

// Answered takes the outcome of an Ask. An error, which may also be that of the way's connection, closes the way.
func (s *State) Answered(ask Ask, status *quarryv1.StatusResponse, err error, now time.Time) {
	p := s.find(ask.Way)
	if p == nil || !p.open {
		return
	}
	if err == nil && p.Gateway == "" {
		err = s.admit(p, status)
	} else if errors.Is(err, refusal.WrongCluster) && p.heard.IsZero() && s.mayBeStranger(p) {
		// It was dialled once the cluster was known, and so refuses to answer.
		s.mixed = err
	}
	if err != nil {
		s.fail(p, err, now)
		return
	}
	if ask.Watch {
		p.watching = false
	} else {
		p.pinged, p.trip = time.Time{}, min(now.Sub(p.pinged), longestTrip)
		if p.leads() && ask.Way == s.writes.plan.Use {
			s.leaderPings.charge(now)
		}
	}
	s.note(p, p.status == nil || p.status.GetTopology() != status.GetTopology(), now)
	if status.GetBehind() && !p.status.GetBehind() && p.status != nil && p.Address == s.reader {
		p.keptUntil = now.Add(lostAfter)
	}
	p.status, p.failure, p.givenUp = status, nil, 0
}

func (s *State) note(p *path, news bool, now time.Time) {
	const leastJitter = 0.6
	if p.heard, p.jitter, p.repeats = now, leastJitter+(1-leastJitter)*s.random.Float64(), p.repeats+1; news {
		p.repeats = 0
	}
}

func (s *State) fail(p *path, err error, now time.Time) {
	p.failure = err
	p.close()
	s.note(p, false, now)
}

func (p *path) close() {
	p.open, p.watching, p.pinged, p.arrivedBy = false, false, time.Time{}, time.Time{}
}

// admit learns from a replica's status, unless it is another cluster's.
func (s *State) admit(p *path, status *quarryv1.StatusResponse) error {
	if id := status.GetClusterId(); s.config.ClusterID == 0 {
		s.config.ClusterID, s.guessed = id, true
	} else if id != 0 && id != s.config.ClusterID {
		err := refusal.WrongCluster.Because("%s belongs to cluster %d, not %d", p.Address, id, s.config.ClusterID)
		if p.seed && p.heard.IsZero() && s.guessed {
			s.mixed = err
		}
		return err
	}
	p.ID = status.GetId()
	p.gateways = slices.SortedFunc(slices.Values(status.GetGateways()), func(a, b string) int { return cmp.Compare(s.rank(a), s.rank(b)) })
	if !status.GetServing() || s.config.OnlyEndpoints {
		return nil
	}
	s.noteGuides(status.GetGuides(), p.gateways)
	if _, term := s.leader(); status.GetLeader() == p.ID && status.GetTerm() >= term {
		for _, other := range s.paths {
			other.listed = false
		}
	}
	for _, member := range status.GetMembers() {
		s.add(Way{Address: member.GetAddress()}).listed = true
	}
	return nil
}
