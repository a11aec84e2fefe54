package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// A round of probes waits twice as long as the slowest replica last took, within these bounds,
	// before it counts one as silent.
	shortestProbeWait, longestProbeWait = 40 * time.Millisecond, 400 * time.Millisecond
	// Retries back off from the first pause to the longest.
	firstPause, longestPause = 2 * time.Millisecond, 40 * time.Millisecond
)

// audience says which replicas can take a call.
type audience bool

const (
	anyReplica audience = false
	leaderOnly audience = true
)

// directory keeps track of which replica leads and which can answer reads, by asking each of them.
type directory struct {
	life   context.Context
	config Config
	view   atomic.Pointer[view]

	mu        sync.Mutex
	clusterID uint64
	members   []*member
	// round is closed when the probes under way have been answered or have run out of time.
	round chan struct{}
	// booked says that the round still waits for the pacer.
	booked bool
	pacer  probePacer
	// shunned holds the gateways that have failed this client, and have yet to pass a trial.
	shunned map[string]bool
	// mixed is set for good if the endpoints turn out to name different clusters.
	mixed error
}

type member struct {
	directory *directory
	address   string
	seed      bool
	probe     *framed.Conn
	// probing says that a probe is unanswered, and awaited that the current round waits for it.
	probing, awaited bool
	// asked is when the last probe was sent, and trip how long the last answer took.
	asked time.Time
	trip  time.Duration
	// status is the last answer, which may be stale; trouble is nil only while it can be used.
	status  *quarryv1.StatusResponse
	trouble error
	// doubted are the gateways through which it could not be reached since its last probe.
	doubted []string
}

func newDirectory(life context.Context, config Config) *directory {
	d := &directory{life: life, config: config, clusterID: config.ClusterID, shunned: map[string]bool{}}
	for _, address := range config.Endpoints {
		d.add(address, true)
	}
	d.publish()
	return d
}

func (d *directory) add(address string, seed bool) {
	d.members = append(d.members, &member{directory: d, address: address, seed: seed, trouble: silence(address)})
}

func silence(address string) error {
	return refusal.Unavailable.Because("%s has not answered", address)
}

// pick returns a replica for the audience. The same turn gives the same one while all is well.
func (d *directory) pick(who audience, turn uint32) (framed.Target, error) {
	if d.life.Err() != nil {
		return framed.Target{}, context.Cause(d.life)
	}
	v := d.view.Load()
	if time.Until(v.expires) < 0 {
		d.refresh()
	}
	choices := v.readers
	if who == leaderOnly {
		choices = v.leaders
	}
	if len(choices) == 0 {
		return framed.Target{}, v.trouble
	}
	return choices[turn%uint32(len(choices))], nil
}

// suspect stops using a replica that failed a call, until it answers a probe.
func (d *directory) suspect(replica framed.Target, err error) {
	if errors.Is(err, refusal.Overloaded) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range d.members {
		if m.address == replica.Address && m.trouble == nil {
			m.trouble = err
			d.publish()
		}
	}
}

// pause waits before a retry, longer after more attempts, and then for fresh probes.
func (d *directory) pause(attempt int) {
	if attempt > 0 {
		backOff(attempt, firstPause, longestPause)
	}
	<-d.refresh()
}

// backOff sleeps for half to all of a time that doubles with each attempt.
func backOff(attempt int, first, longest time.Duration) {
	wait := min(first<<min(attempt, 8), longest)
	time.Sleep(wait/2 + rand.N(wait/2))
}

// refresh starts a round of probes unless one is under way, and returns its end.
func (d *directory) refresh() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.round != nil {
		return d.round
	}
	round := make(chan struct{})
	d.round, d.booked = round, true
	time.AfterFunc(d.pacer.wait(time.Now()), d.probeAll)
	return round
}

func (d *directory) probeAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	round, patience := d.round, shortestProbeWait
	d.booked = false
	for _, m := range d.members {
		d.probe(m)
		patience = max(patience, 2*m.trip)
	}
	time.AfterFunc(min(patience, longestProbeWait), func() { d.giveUp(round) })
	d.settle()
}

// probe asks m for its status. A replica that still owes an answer is not waited for again.
func (d *directory) probe(m *member) {
	if m.probing {
		return
	}
	if m.probe == nil || m.probe.Failed() {
		m.probe = framed.Dial(d.life, framed.Target{Address: m.address}, framed.Options{TLS: d.config.TLS})
	}
	m.probing, m.awaited, m.asked = true, true, time.Now()
	go m.probe.Send(wire.OpStatus, nil, m)
}

func (d *directory) giveUp(round chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.round != round {
		return
	}
	for _, m := range d.members {
		if m.awaited {
			m.awaited, m.trouble, m.doubted = false, silence(m.address), nil
		}
	}
	d.settle()
}

func (m *member) Answered(_ *framed.Conn, body []byte, err error) {
	status := new(quarryv1.StatusResponse)
	if err == nil {
		err = refusal.Unavailable.If(proto.Unmarshal(body, status))
	}
	d := m.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	m.probing, m.awaited, m.trouble, m.trip = false, false, err, 0
	if err == nil {
		m.trouble, m.trip = d.admit(m, status), time.Since(m.asked)
		d.shun(m.doubted)
	}
	m.doubted = nil
	d.settle()
}

// admit records a replica's status, and says why it cannot be used if it cannot.
func (d *directory) admit(m *member, status *quarryv1.StatusResponse) error {
	if d.clusterID == 0 {
		d.clusterID = status.GetClusterId()
	}
	if id := status.GetClusterId(); id != 0 && id != d.clusterID {
		err := refusal.WrongCluster.Because("%s belongs to cluster %d, not %d", m.address, id, d.clusterID)
		if m.seed && m.status == nil && d.config.ClusterID == 0 {
			d.mixed = err
		}
		return err
	}
	m.status = status
	if !status.GetServing() {
		return refusal.NotReady.Because("%s is %s: %s", m.address, status.GetPhase(), status.GetReason())
	}
	if !d.config.OnlyEndpoints {
		d.learn(status.GetMembers(), status.GetLeader() == status.GetId())
	}
	if status.GetLeader() == 0 {
		return refusal.Unavailable.Because("%s knows of no leader", m.address)
	}
	return nil
}

// learn adds the members that are new, and drops those that the leader no longer lists.
func (d *directory) learn(listed []*quarryv1.Member, fromLeader bool) {
	for _, l := range listed {
		if !slices.ContainsFunc(d.members, func(m *member) bool { return m.is(l) }) {
			d.add(l.GetAddress(), false)
			d.probe(d.members[len(d.members)-1])
		}
	}
	if !fromLeader {
		return
	}
	d.members = slices.DeleteFunc(d.members, func(m *member) bool {
		gone := !m.seed && !slices.ContainsFunc(listed, m.is)
		if gone {
			go m.probe.Fail(silence(m.address))
		}
		return gone
	})
}

func (m *member) is(listed *quarryv1.Member) bool {
	return m.address == listed.GetAddress() || m.status.GetId() == listed.GetId()
}

// settle publishes what is known, and ends the round if nothing more is awaited.
func (d *directory) settle() {
	d.publish()
	if d.round != nil && !d.booked && !slices.ContainsFunc(d.members, func(m *member) bool { return m.awaited }) {
		close(d.round)
		d.round = nil
	}
}
