package independent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func clusterSizes() []int {
	if long() {
		return []int{3, 5}
	}
	return []int{3}
}

func TestMap(t *testing.T) {
	for _, replicas := range clusterSizes() {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			m := &mapClients{cluster: startCluster(t, replicas, 0)}
			record := m.record(replicaFaults)
			record.check().report(t)
			requireMapCoverage(t, record)
		})
	}
}

func (m *mapClients) record(faults []fault) mapRecord {
	t := m.t
	m.acknowledged = func() int { return int(m.reports.Load()) }
	for id := range uint64(stores) {
		require.NoError(t, m.client.RegisterStore(m.ctx, client.Store{ID: id + 1, Address: "127.0.0.1:1"}))
	}
	writers, readers := newCrowd(m.ctx, t), newCrowd(m.ctx, t)
	// Writers retry until they are answered, so a run that is given up must end their calls too.
	calls := newCrowd(m.ctx, t)
	m.ctx = calls.ctx
	m.startStreams(readers)
	world := m.startWriters(writers)
	m.startReaders(readers, world)
	watcher := &mirror{regions: map[uint64]region.Region{}}
	readers.Go(func() {
		if err := m.client.WatchMap(readers.ctx, client.MapWatch{}, watcher.apply); readers.ctx.Err() == nil {
			t.Errorf("the watch ended: %v", err)
		}
	})
	// The field's own clients name no gateway, so they would only dilute a run that is about those.
	var field *fieldClients
	if len(m.gateways) == 0 {
		field = m.startField(writers, readers)
	}

	if long() {
		m.isolateAfterCalm()
	}
	m.suffer(faults)
	writers.stop()
	m.readEverything()
	if field != nil {
		field.finish()
		defer field.judge()
	}

	record := mapRecord{minorities: m.minorities, scanned: map[uint64]string{}}
	for span, err := range m.client.Scan(m.ctx, allLanes, region.Filter{}) {
		require.NoError(t, err)
		if !span.IsGap() {
			record.scanned[span.ID] = routeOf(&span.Region)
		}
	}
	last, err := m.client.Size(m.ctx, allLanes)
	require.NoError(t, err)
	m.await("the watcher catches up", func() bool {
		record.watched = watcher.routes(last.Position)
		return record.watched != nil
	})
	readers.stop()
	record.calls = m.calls.all()
	t.Logf("ballast heartbeats: %d; answers out of the log's order: %d; last term: %d",
		m.ballast.Load(), m.overtaken.Load(), m.status(m.members()[0]).GetTerm())
	return record
}

// hasReporter says whether the Go client writes to a lane.
func hasReporter(lane int) bool { return lane < firstSolo || lane%2 == 1 }

func (m *mapClients) startWriters(writers *crowd) (world []*lane) {
	for i := range lanes {
		l := newLane(i)
		world = append(world, l)
		if i < firstSolo || !hasReporter(i) {
			rng := random(200 + i)
			writers.repeat(2*pace(), func() { m.reportToAny(rng, i, l.next()) })
		}
		if hasReporter(i) {
			// Some stores keep their first client, with all that it remembers of failed gateways.
			s := &store{clients: m, pending: cells, veteran: i%4 == 1}
			writers.repeat(2*pace(), func() { m.reportByClient(s, i, l.next()) })
		}
	}
	for i, what := range []kind{idCall, idCall, idCall, stampCall, stampCall, stampCall} {
		rng := random(300 + i)
		writers.repeat(3*pace(), func() { m.allocate(rng, what) })
	}
	writers.Go(func() { m.runBallast(writers.ctx) })
	return world
}

// startReaders gives each member readers of its own, so that one that hangs takes none from the rest.
func (m *mapClients) startReaders(readers *crowd, world []*lane) {
	const readersEach = 3
	for i := range readersEach * (len(m.members()) + 2) {
		rng := random(400 + i)
		readers.repeat(2*pace(), func() {
			members := m.members()
			switch slot := i / readersEach; {
			case slot >= len(members):
				m.readByClient(readers.ctx, question(rng, world))
			case rng.IntN(30) == 0:
				m.scan(members[slot], rng.IntN(lanes))
			case rng.IntN(300) == 0:
				m.lookUpAll(members[slot], rng.IntN(cells))
			default:
				c := question(rng, world)
				if g := m.someGateway(rng); g != nil && (c.kind == keyLookup || c.kind == idLookup) {
					m.lookUpByGateway(g, members[slot], c)
				} else {
					m.readByGRPC(members[slot], c)
				}
			}
		})
	}
}

// startStreams gives each member, and one that may be added, a stream of lookups.
func (m *mapClients) startStreams(readers *crowd) {
	for slot := range len(m.members()) + 1 {
		rng, questions := random(700+slot), make(chan call, cells)
		m.streams = append(m.streams, questions)
		readers.repeat(pace(), func() {
			if members := m.members(); slot < len(members) {
				m.streamLookups(readers.ctx, members[slot], time.Duration(200+rng.IntN(2000))*time.Millisecond, questions)
			}
		})
	}
}

// readEverything has every replica give every cell and every lane's size, once the writes are over.
func (m *mapClients) readEverything() {
	for _, r := range m.members() {
		for lane := range lanes {
			questions := []call{{kind: laneSize, lane: lane, to: cells}}
			for cell := range cells {
				questions = append(questions, call{kind: keyLookup, lane: lane, from: cell})
			}
			for _, c := range questions {
				m.await("a settled replica answers", func() bool {
					c.sent = now()
					return m.readByGRPC(r, c)
				})
			}
		}
	}
}

// requireMapCoverage fails a run that saw too little to prove anything.
func requireMapCoverage(t *testing.T, r mapRecord) {
	seen, leaders := map[string]int{}, map[uint64]bool{}
	var acknowledged []time.Duration
	for _, c := range r.calls {
		seen[string(c.kind)]++
		if c.pipelined {
			seen["pipelined lookup"]++
		}
		switch {
		case c.kind == reportCall:
			leaders[c.replica], acknowledged = true, append(acknowledged, c.back)
			if slices.Contains(c.saved, false) {
				seen["outdated"]++
			}
		case c.kind == keyLookup && c.found.id == 0 && c.found.version > 0:
			seen["gap"]++
		case c.kind == refusedWrite && r.inMinority(c):
			seen["write to a minority"]++
		}
	}
	slices.Sort(acknowledged)
	var longest time.Duration
	for i := 1; i < len(acknowledged); i++ {
		longest = max(longest, acknowledged[i]-acknowledged[i-1])
	}
	delete(leaders, 0)
	t.Logf("seen: %v; leaders: %d; longest time with no acknowledgement: %v", seen, len(leaders), longest)
	for what, least := range map[kind]int{
		reportCall: 500, keyLookup: 300, idLookup: 50, laneSize: 100, wideSize: 50, ballastSize: 3, idCall: 20, stampCall: 20,
		unansweredReport: 20, "outdated": 20, "gap": 5, "write to a minority": 3, "pipelined lookup": 100,
	} {
		assert.GreaterOrEqual(t, seen[string(what)], least, "too few of %q", what)
	}
	assert.GreaterOrEqual(t, len(leaders), 3, "too few replicas led")
}
