package client

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/framed"
	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/wire"
)

const (
	// A round of probes waits twice as long as the slowest replica last took, within these bounds,
	// before it counts one as silent.
	shortestProbeWait, longestProbeWait = 40 * time.Millisecond, 400 * time.Millisecond
	// A view is trusted this long: briefly while a replica or gateway is missing, longer otherwise.
	troubledViewLife, healthyViewLife = time.Second, 10 * time.Second
	// Retries back off from the first pause to the longest.
	firstPause, longestPause = 2 * time.Millisecond, 40 * time.Millisecond
)

// audience says which replicas can take a call.
type audience bool

const (
	anyReplica audience = false
	leaderOnly audience = true
)

// view is what the directory believes at one moment. It is never changed once published.
type view struct {
	clusterID uint64
	leaders   []framed.Target // at most one
	readers   []framed.Target
	// gateways has, for each replica that can be used, the gateways that can be used to reach it.
	gateways map[uint64][]string
	// trouble says why leaders or readers is empty.
	trouble error
	expires time.Time
}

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
	booked  bool
	pacer   probePacer
	shunned shunned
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
	d := &directory{life: life, config: config, clusterID: config.ClusterID, shunned: shunned{}}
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

// doubt takes a broken connection through a gateway. A gateway also hangs up when the replica is
// gone, so it is shunned only if the replica answers its next probe.
func (d *directory) doubt(way framed.Target) {
	d.mu.Lock()
	for _, m := range d.members {
		if m.address == way.Address && !slices.Contains(m.doubted, way.Gateway) {
			m.doubted = append(m.doubted, way.Gateway)
		}
	}
	d.mu.Unlock()
	d.refresh()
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
		for _, gateway := range m.doubted {
			d.shunned.add(gateway, time.Now())
		}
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

func (d *directory) publish() {
	v := &view{clusterID: d.clusterID, gateways: map[uint64][]string{}, trouble: d.mixed}
	fewestGateways, mostGateways := math.MaxInt, 0
	var troubles []error
	var term uint64
	var prompt []framed.Target
	for _, m := range d.members {
		replica := framed.Target{Address: m.address, ID: m.status.GetId(), ClusterID: d.clusterID}
		switch {
		case m.trouble != nil:
			troubles = append(troubles, m.trouble)
		case d.mixed != nil || slices.ContainsFunc(v.readers, func(t framed.Target) bool { return t.ID == replica.ID }):
		default:
			if listed := m.status.GetGateways(); !d.config.OnlyEndpoints {
				v.gateways[replica.ID] = d.shunned.usable(listed, time.Now())
				fewestGateways, mostGateways = min(fewestGateways, len(v.gateways[replica.ID])), max(mostGateways, len(listed))
			}
			if v.readers = append(v.readers, replica); !m.status.GetBehind() {
				prompt = append(prompt, replica)
			}
			if m.status.GetLeader() == replica.ID && m.status.GetTerm() >= term {
				v.leaders, term = []framed.Target{replica}, m.status.GetTerm()
			}
		}
	}
	someBehind := len(prompt) < len(v.readers)
	// If most are slow the cause is load, and crowding onto the rest would only spread it.
	if 2*len(prompt) >= len(v.readers) {
		v.readers = prompt
	}
	// The leader's cores are for heartbeats, as long as two others can share the reads.
	if len(v.leaders) > 0 && len(v.readers) > 2 {
		v.readers = slices.DeleteFunc(v.readers, func(t framed.Target) bool { return t == v.leaders[0] })
	}
	if v.trouble == nil {
		v.trouble = summarize(troubles, len(v.readers) > 0)
	}
	v.expires = time.Now().Add(healthyViewLife)
	if len(troubles) > 0 || someBehind || fewestGateways < mostGateways {
		v.expires = time.Now().Add(troubledViewLife)
	}
	d.view.Store(v)
}

// summarize gives one error for all replicas. It is final only if each of theirs is.
func summarize(troubles []error, someServe bool) error {
	reason, causes := refusal.Unavailable, make([]string, 0, len(troubles)+1)
	if someServe {
		causes = append(causes, "no replica within reach leads")
	}
	final := !someServe && !slices.ContainsFunc(troubles, refusal.Retryable)
	for _, trouble := range troubles {
		refused := refusal.From(trouble)
		causes = append(causes, refused.Cause)
		if final || !someServe && refused.Reason == refusal.NotReady {
			reason = refused.Reason
		}
	}
	return reason.Because("%s", strings.Join(causes, "; "))
}
