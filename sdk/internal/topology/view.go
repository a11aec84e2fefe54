package topology

import (
	"cmp"
	"errors"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// lostAfter is how long a follower may be silent before the leader takes its reads. Until then
	// it may only be short of cores, and the leader must not inherit that.
	lostAfter = time.Second
	// trustedGateways is how many of a replica's gateways are used before they have answered. If those fail,
	// what keeps the client from them may keep it from all, and calls go direct while the rest are tried.
	trustedGateways = 2
)

// View says where calls go.
type View struct {
	ClusterID      uint64
	Leader, Reader Choice
	// Heirs are the ways that would be the Leader's after an election, if the State stands by.
	Heirs []Way
	// settled says that no better reader could turn up.
	settled bool
}

// Choice is a replica, or why there is none.
type Choice struct {
	Direct framed.Target
	// Gateway is for the calls that gateways carry. It may be empty. If it is set, those can go on despite Err.
	Gateway string
	Err     error
	// NewestVersion is the last cluster version that the replica knows.
	NewestVersion uint32
	// Shunned is the member that would be chosen, had another not proved quicker, or 0.
	Shunned uint64
	// Rival is the next best way, or zero. It may have no connection yet. Overdue does nothing before DeafUntil.
	Rival     Way
	DeafUntil time.Time
}

// Way returns the way for the calls that gateways carry.
func (c *Choice) Way() Way { return Way{c.Direct.Address, c.Gateway} }

// fitness ranks a replica for reads, the best first.
type fitness int

const (
	prompt fitness = iota
	behind
	// awaited has just been asked for the first time, and is likely a prompt follower.
	awaited
	quiet
	// The leader's cores are for heartbeats, so it comes after any follower that is only slow.
	leading
	outdated
	stuck
	stuckLeading
	lost
	unusable
)

// leader returns the leader that is named with the highest term.
func (s *State) leader() (id, term uint64) {
	for _, p := range s.paths {
		if p.Gateway == "" && p.trouble() == nil && p.status.GetTerm() >= term {
			id, term = p.status.GetLeader(), p.status.GetTerm()
		}
	}
	return id, term
}

// trouble says why a replica can take no calls, if it cannot.
func (p *path) trouble() error {
	switch {
	case p.failure != nil:
		return p.failure
	case p.status == nil:
		return silence(p)
	case !p.status.GetServing():
		return refusal.NotReady.Because("%s is %s: %s", p.Address, p.status.GetPhase(), p.status.GetReason())
	case p.status.GetLeader() == 0:
		return refusal.Unavailable.Because("%s knows of no leader", p.Address)
	}
	return nil
}

func (p *path) fitness(leader, term uint64, now time.Time) fitness {
	switch silent := p.silent(now); {
	case p.status == nil && p.failure == nil && !silent:
		return awaited
	case p.trouble() != nil:
		return unusable
	case silent && (now.Sub(p.pinged) >= lostAfter || p.status.GetTerm() < term || p.ID == leader):
		return lost
	case p.status.GetStuck() && p.ID == leader:
		return stuckLeading
	case p.status.GetStuck():
		return stuck
	case p.ID == leader:
		return leading
	case p.status.GetTerm() < term:
		return outdated
	case silent:
		return quiet
	case p.status.GetBehind() && !now.Before(p.keptUntil):
		return behind
	}
	return prompt
}

// rank spreads clients evenly over names. When a name comes or goes, only its own share of them moves.
func (s *State) rank(name string) uint64 {
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(name))
	return rand.NewPCG(s.config.Seed, digest.Sum64()).Uint64()
}

// unlisted puts a member's own address before an endpoint that led to it, which may be a balancer's.
func (p *path) unlisted() int {
	if p.listed {
		return 0
	}
	return 1
}

func (s *State) choose(active bool, now time.Time) View {
	id, term := s.leader()
	replicas := slices.DeleteFunc(slices.Clone(s.paths), func(p *path) bool { return p.Gateway != "" })
	slices.SortStableFunc(replicas, func(a, b *path) int {
		return cmp.Or(cmp.Compare(a.fitness(id, term, now), b.fitness(id, term, now)),
			cmp.Compare(s.rank(strconv.FormatUint(a.ID, 10)), s.rank(strconv.FormatUint(b.ID, 10))), a.unlisted()-b.unlisted())
	})
	choice := func(c *contest, among []*path) Choice {
		if len(among) == 0 || s.mixed != nil || among[0].trouble() != nil {
			return Choice{Err: cmp.Or(s.mixed, summarize(replicas))}
		}
		if !active {
			among = among[:1]
		}
		return s.pick(c, among, active && !s.config.OnlyEndpoints, now)
	}
	leader := slices.IndexFunc(replicas, func(p *path) bool {
		return p.ID == id && p.trouble() == nil && (p.status.GetLeader() == id || p.status.GetTerm() < term)
	})
	best := replicas[0].fitness(id, term, now)
	readers := slices.DeleteFunc(slices.Clone(replicas), func(p *path) bool { return p.fitness(id, term, now) != best })
	readers = slices.CompactFunc(readers, func(a, b *path) bool { return a.ID == b.ID })
	v := View{ClusterID: s.config.ClusterID, settled: best == prompt}
	v.Leader, v.Reader = choice(&s.writes, replicas[max(leader, 0):leader+1]), choice(&s.reads, readers)
	for _, p := range replicas {
		if active && s.standsBy && p.listed && p.ID != id && p.trouble() == nil {
			v.Heirs = append(v.Heirs, Way{p.Address, s.chooseGateway(p, now)})
		}
	}
	if leader < 0 && active && s.mixed == nil {
		if p := s.wayRound(id, now); p != nil {
			v.Leader.Direct, v.Leader.Gateway = framed.Target{Address: p.Address, ID: id, ClusterID: v.ClusterID}, p.Gateway
		}
	}
	return v
}

// wayRound returns a gateway's connection that still reaches a member to which the client's own has failed.
// No new one is tried, since the member is most often dead, and all its clients would try at once.
func (s *State) wayRound(member uint64, now time.Time) *path {
	for _, p := range s.paths {
		if p.Gateway == "" || p.ID != member || !p.open || p.trouble() != nil || p.silent(now) {
			continue
		}
		if direct := s.find(Way{Address: p.Address}); direct != nil && direct.failure != nil {
			return p
		}
	}
	return nil
}

// try has a way to a known replica connected.
func (s *State) try(way Way) *path {
	p := s.add(way)
	p.ID, p.trial = s.find(Way{Address: way.Address}).ID, true
	return p
}

// broken reports whether a way through a gateway is dead. A ping goes all the way, so
// its silence is the gateway's only if the replica has answered its own.
func (p *path) broken(replica *path, now time.Time) bool {
	return p.failure != nil || p.silent(now) && (replica.pinged.IsZero() || p.pinged.Add(StallAfter).Before(replica.pinged))
}

// chooseGateway returns the client's first choice among the replica's gateways that work, if any does,
// and has the ones before it tried.
func (s *State) chooseGateway(replica *path, now time.Time) string {
	for i, gateway := range replica.gateways {
		switch p := s.try(Way{replica.Address, gateway}); {
		case p.broken(replica, now):
		case p.status != nil || i < trustedGateways:
			return gateway
		default:
			return ""
		}
	}
	return ""
}

// summarize gives one error for all replicas. It is final if each of theirs is, if the certificate is revoked, or if the cluster has been replaced.
func summarize(replicas []*path) error {
	var troubles []error
	for _, p := range replicas {
		if err := p.trouble(); err != nil {
			troubles = append(troubles, err)
		}
	}
	reason, causes, someServe := refusal.Unavailable, []string{}, len(troubles) < len(replicas)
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
	if !someServe && slices.ContainsFunc(troubles, func(err error) bool { return errors.Is(err, refusal.ErrRevoked) }) {
		reason = refusal.Denied
	}
	if replaced(replicas) {
		reason = refusal.WrongCluster
	}
	return reason.Because("%s", strings.Join(causes, "; "))
}

// replaced says that no replica answers as the client's own, and that most of their addresses are another cluster's.
// After a restore, the rest may never answer again. Once the members are known, an endpoint that is none of them does not count.
func replaced(replicas []*path) bool {
	if slices.ContainsFunc(replicas, func(p *path) bool { return p.failure == nil }) {
		return false
	}
	if members := slices.DeleteFunc(slices.Clone(replicas), func(p *path) bool { return !p.listed }); len(members) > 0 {
		replicas = members
	}
	strangers := 0
	for _, p := range replicas {
		if errors.Is(p.failure, refusal.WrongCluster) {
			strangers++
		}
	}
	return 2*strangers > len(replicas)
}
