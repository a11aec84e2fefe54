package independent

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestGateways is TestMap with most requests going through gateways, which fail too.
func TestGateways(t *testing.T) {
	t.Parallel()
	for _, replicas := range clusterSizes() {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			m := &mapClients{cluster: startCluster(t, replicas, (replicas+1)/2)}
			record := m.record(m.gatewayFaults())
			record.check().report(t)
			requireMapCoverage(t, record)
			m.requireGatewayCoverage(record)
		})
	}
}

// gatewayFaults has each outage strike one gateway, all, and some while the leader fails. The
// replicas' own faults come too, with the gateways left alone.
func (m *mapClients) gatewayFaults() (faults []fault) {
	short := []string{
		"one gateway: frozen", "all gateways: killed", "one gateway: cut off from the leader, and: kill the leader",
		"gateways on the minority's side", "transfer leadership",
	}
	add := func(name string, run func(members []*replica, busiestFirst []*gateway)) {
		faults = append(faults, fault{name, slices.Contains(short, name), func(_ *cluster, members []*replica) { run(members, m.useGateways(members)) }})
	}
	for _, o := range outages {
		for i, whom := range []string{"one gateway: ", "all gateways: "} {
			add(whom+o.name, func(members []*replica, gateways []*gateway) {
				from := now()
				defer o.begin(m.cluster, members, gateways[:max(1, i*len(gateways))])()
				m.everyReporterGoesOn()
				m.t.Logf("%s: every Reporter went on after %v", whom+o.name, now()-from)
				m.hold()
			})
		}
		add("one gateway: "+o.name+", and: kill the leader", func(members []*replica, gateways []*gateway) {
			defer o.begin(m.cluster, members, gateways[:1])()
			replicaFault("kill the leader").run(m.cluster, members)
			m.everyReporterGoesOn()
		})
		add("gateways: "+o.name+", mended while the leader is away", func(members []*replica, gateways []*gateway) {
			m.mendWhileLeaderIsAway(members, o.begin(m.cluster, members, gateways[:1+m.rng.IntN(len(gateways))]))
		})
	}
	add("gateways on the minority's side", func(members []*replica, gateways []*gateway) {
		m.cutGateways(members[spare(members):], gateways, true)
		defer m.isolate(members[:spare(members)], members[spare(members):])()
		m.everyReporterGoesOn()
		// A write to the minority counts only if it also ends within the cut.
		rest(m.ctx, 3*tryTimeout)
	})
	for _, f := range replicaFaults {
		add(f.name, func(members []*replica, _ []*gateway) { f.run(m.cluster, members) })
	}
	return faults
}

// mendWhileLeaderIsAway freezes the leader until another has taken writes. What the gateways held
// back then reaches it as it thaws, still believing that it leads.
func (m *mapClients) mendWhileLeaderIsAway(members []*replica, mend func()) {
	members[0].Pause()
	m.everyReporterGoesOn()
	mend()
	m.hold()
	members[0].Resume()
}

// useGateways returns once Go clients are sending through gateways, with the one that they use most first.
// It starts a new client, since one that has seen gateways fail may avoid them for minutes.
func (m *mapClients) useGateways(members []*replica) []*gateway {
	const enough = 40
	m.awaitListing(members, m.gateways, true)
	m.newClient()
	m.everyReporterGoesOn()
	before, since := map[*gateway]int64{}, map[*gateway]int64{}
	for _, g := range m.gateways {
		before[g] = g.chosen()
	}
	gateways := slices.Clone(m.gateways)
	m.await("Go clients use a gateway", func() bool {
		for _, g := range gateways {
			since[g] = g.chosen() - before[g]
		}
		slices.SortFunc(gateways, func(a, b *gateway) int { return cmp.Compare(since[b], since[a]) })
		return since[gateways[0]] >= enough
	})
	return gateways
}

// everyReporterGoesOn waits until each has had an answer to a report that it sent after this began.
func (m *mapClients) everyReporterGoesOn() {
	m.t.Helper()
	var before [lanes]int64
	for lane := range lanes {
		before[lane] = m.byReporter[lane].Load()
	}
	for lane := range lanes {
		m.await(fmt.Sprint("the Reporter of lane ", lane, " goes on"), func() bool {
			return !hasReporter(lane) || m.byReporter[lane].Load() > before[lane]+1
		})
	}
}

// requireGatewayCoverage fails a run in which too little went through gateways.
func (m *mapClients) requireGatewayCoverage(r mapRecord) {
	seen := map[kind]int{}
	var clientCalls, chosen int64
	for _, c := range r.calls {
		switch {
		case c.via == byClient:
			clientCalls++
		case c.via == byGateway && c.kind == refusedWrite && r.inMinority(c):
			seen["write to a minority"]++
		case c.via == byGateway:
			seen[c.kind]++
		}
	}
	for _, g := range m.gateways {
		chosen += g.chosen()
	}
	m.t.Logf("gateways forwarded %d requests; at least %d were for Go clients, whose record has %d calls; through a named gateway: %v",
		m.forwarded(), chosen, clientCalls, seen)
	assert.Greater(m.t, chosen, clientCalls/2, "too few of the Go clients' calls went through gateways")
	for what, least := range map[kind]int{reportCall: 100, keyLookup: 50, idLookup: 20, idCall: 5, stampCall: 5, "write to a minority": 3} {
		assert.GreaterOrEqual(m.t, seen[what], least, "too few of %q through a named gateway", what)
	}
}
