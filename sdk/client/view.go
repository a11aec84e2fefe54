package client

import (
	"math"
	"slices"
	"strings"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
)

// A view is trusted this long: briefly while a replica or gateway is missing, longer otherwise.
const troubledViewLife, healthyViewLife = time.Second, 10 * time.Second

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

// publish makes a new view from the members' last answers.
func (d *directory) publish() {
	v := &view{clusterID: d.clusterID, gateways: map[uint64][]string{}, trouble: d.mixed}
	fewestGateways, mostGateways := math.MaxInt, 0
	var troubles []error
	var term uint64
	var serving, unstuck, prompt []framed.Target
	for _, m := range d.members {
		replica := framed.Target{Address: m.address, ID: m.status.GetId(), ClusterID: d.clusterID}
		if m.trouble != nil {
			troubles = append(troubles, m.trouble)
			continue
		}
		if d.mixed != nil || slices.ContainsFunc(serving, func(t framed.Target) bool { return t.ID == replica.ID }) {
			continue
		}
		serving = append(serving, replica)
		if !m.status.GetStuck() {
			unstuck = append(unstuck, replica)
		}
		if !m.status.GetBehind() {
			prompt = append(prompt, replica)
		}
		if m.status.GetLeader() == replica.ID && m.status.GetTerm() >= term {
			v.leaders, term = []framed.Target{replica}, m.status.GetTerm()
		}
		if listed := m.status.GetGateways(); !d.config.OnlyEndpoints {
			v.gateways[replica.ID] = slices.DeleteFunc(slices.Clone(listed), func(gateway string) bool { return d.shunned[gateway] })
			fewestGateways, mostGateways = min(fewestGateways, len(v.gateways[replica.ID])), max(mostGateways, len(listed))
		}
	}
	v.expires = time.Now().Add(healthyViewLife)
	if len(troubles) > 0 || len(prompt) < len(serving) || fewestGateways < mostGateways {
		v.expires = time.Now().Add(troubledViewLife)
	}
	if v.trouble == nil {
		v.trouble = summarize(troubles, len(serving) > 0)
	}
	v.chooseReaders(serving, unstuck, prompt)
	d.view.Store(v)
}

// chooseReaders takes the replicas that serve, those of them that are not stuck, and those not behind.
func (v *view) chooseReaders(serving, unstuck, prompt []framed.Target) {
	v.readers = unstuck
	if len(unstuck) == 0 {
		v.readers = serving
	}
	// If most are slow the cause is load, and crowding onto the rest would only spread it.
	if 2*len(prompt) >= len(v.readers) {
		v.readers = prompt
	}
	// The leader's cores are for heartbeats, as long as two others can share the reads.
	if len(v.leaders) > 0 && len(v.readers) > 2 {
		v.readers = slices.DeleteFunc(v.readers, func(t framed.Target) bool { return t == v.leaders[0] })
	}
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
