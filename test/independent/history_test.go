package independent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

type kind string

const (
	reportCall kind = "report"
	// unansweredReport covers the tries of a report that got no answer. One may have been saved at
	// any time until the try that was answered; after that it can change nothing.
	unansweredReport kind = "unanswered report"
	keyLookup        kind = "lookup by key"
	idLookup         kind = "lookup by ID"
	laneSize         kind = "size"
	// wideSize is the size of all solo lanes together.
	wideSize kind = "wide size"
	// ballastSize is the size of the ballast between two of its rounds.
	ballastSize kind = "ballast size"
	idCall      kind = "IDs"
	stampCall   kind = "timestamps"
	// refusedWrite is a report that failed. It counts only towards the run's coverage.
	refusedWrite kind = "refused write"
)

// way is how a request reaches a replica.
type way int

const (
	byGRPC way = iota
	// byClient leaves the replica, and the gateway if there are any, to the Go client.
	byClient
	// byGateway names both.
	byGateway
)

// call is one request and its answer.
type call struct {
	kind       kind
	sent, back time.Duration
	// replica is who was asked, or 0 if the Go client chose and does not say.
	replica  uint64
	position uint64
	// via is how the request travelled.
	via way

	lane, from, to int
	id             uint64
	report         []piece
	saved          []bool
	retried        bool
	found          piece
	size, want     total
	first, count   uint64

	// pipelined says that an earlier lookup on its stream was still unanswered.
	pipelined bool
	// unsearched keeps a lookup out of the search for a linearization. Its epoch is checked all the same.
	unsearched bool
}

// mapRecord is all that the map's clients saw.
type mapRecord struct {
	calls      []call
	minorities []minority
	// watched and scanned are the routes that a watcher and a scan had at the end, by region ID.
	watched, scanned map[uint64]string
}

func (r mapRecord) check() findings {
	f := findings{}
	r.checkLinearizable(f)
	r.checkEpochs(f)
	r.checkPositions(f)
	r.checkWideSizes(f)
	for _, c := range r.calls {
		if c.kind == ballastSize && c.size != c.want {
			f.add("ballast", "%+v", c)
		}
		if c.kind != refusedWrite && r.inMinority(c) {
			f.add("minority", "a replica that was cut off answered %+v", c)
		}
	}
	if !maps.Equal(r.watched, r.scanned) {
		f.add("watch", "the watcher has %v, and the map %v", r.watched, r.scanned)
	}
	return f
}

func (r mapRecord) inMinority(c call) bool {
	return slices.ContainsFunc(r.minorities, func(m minority) bool { return m.replica == c.replica && m.from < c.sent && c.back < m.until })
}

var laneModel = porcupine.Model{
	Init:  func() any { return laneMap{} },
	Equal: func(a, b any) bool { return a.(laneMap).equal(b.(laneMap)) },
	Step: func(state, input, _ any) (bool, any) {
		m, c := state.(laneMap), input.(*call)
		switch c.kind {
		case keyLookup:
			return m.cells[c.from].shown() == c.found, state
		case idLookup:
			return m.byID(c.id).shown() == c.found, state
		case laneSize:
			return m.size(c.from, c.to) == c.size, state
		default:
			next, saved := m.apply(c.report)
			return c.kind == unansweredReport || slices.Equal(saved, c.saved), next
		}
	},
}

// counterModel hands out numbers above all earlier ones. A call that failed only skips some.
var counterModel = porcupine.Model{
	Init:  func() any { return uint64(0) },
	Equal: func(a, b any) bool { return a == b },
	Step: func(highest, input, _ any) (bool, any) {
		c := input.(*call)
		return c.first > highest.(uint64), c.first + c.count - 1
	},
}

func (r mapRecord) checkLinearizable(f findings) {
	histories := map[string][]call{}
	for i := range r.calls {
		c := &r.calls[i]
		var name string
		switch c.kind {
		case idCall, stampCall:
			name = string(c.kind)
		case reportCall, unansweredReport, keyLookup, idLookup, laneSize:
			name = fmt.Sprint("lane ", c.lane)
		default:
			continue
		}
		if !c.unsearched {
			histories[name] = append(histories[name], *c)
		}
	}
	for name, history := range histories {
		model := laneModel
		if name == string(idCall) || name == string(stampCall) {
			model = counterModel
		}
		if c := firstUnexplained(model, history); c != nil {
			f.add("linearizable", "%s: no order explains %+v", name, *c)
		}
	}
}

// inRealTime calls finished for each call, and begun for each call after all that finished before it was sent.
func inRealTime(calls []call, finished, begun func(*call)) {
	bySent, byBack := make([]*call, len(calls)), make([]*call, len(calls))
	for i := range calls {
		bySent[i], byBack[i] = &calls[i], &calls[i]
	}
	slices.SortFunc(bySent, func(a, b *call) int { return cmp.Compare(a.sent, b.sent) })
	slices.SortFunc(byBack, func(a, b *call) int { return cmp.Compare(a.back, b.back) })
	for _, c := range bySent {
		for ; len(byBack) > 0 && byBack[0].back < c.sent; byBack = byBack[1:] {
			finished(byBack[0])
		}
		begun(c)
	}
	for _, c := range byBack {
		finished(c)
	}
}

// checkEpochs is P2 as it is worded. It needs no model, and names the call at fault.
func (r mapRecord) checkEpochs(f findings) {
	var versions [lanes][cells]uint64
	epochs := map[uint64][]uint64{}
	inRealTime(r.calls, func(c *call) {
		for i, saved := range c.saved {
			p := c.report[i]
			for cell := p.from; saved && cell < p.to; cell++ {
				versions[c.lane][cell] = max(versions[c.lane][cell], p.version)
			}
			if epoch := []uint64{p.version, p.confVer}; saved && slices.Compare(epoch, epochs[p.id]) > 0 {
				epochs[p.id] = epoch
			}
		}
	}, func(c *call) {
		if c.kind == keyLookup && c.found.version < versions[c.lane][c.from] ||
			slices.Compare([]uint64{c.found.version, c.found.confVer}, epochs[c.found.id]) < 0 {
			f.add("epoch", "older than one acknowledged: %+v", *c)
		}
	})
}

// checkPositions requires that no answer names a log position before one that was already given.
func (r mapRecord) checkPositions(f findings) {
	var highest uint64
	inRealTime(r.calls, func(c *call) { highest = max(highest, c.position) }, func(c *call) {
		if c.position != 0 && c.position < highest {
			f.add("position", "after position %d: %+v", highest, *c)
		}
	})
}

// checkWideSizes requires that a size across lanes is exact at the one position that it names.
func (r mapRecord) checkWideSizes(f findings) {
	type step struct {
		position, bytes uint64
		retried         bool
	}
	var steps [lanes][]step
	var states [lanes]laneMap
	for _, c := range r.calls {
		if c.kind == reportCall && c.lane >= firstSolo {
			states[c.lane], _ = states[c.lane].apply(c.report)
			steps[c.lane] = append(steps[c.lane], step{c.position, states[c.lane].size(0, cells).bytes, c.retried})
		}
	}
	for _, c := range r.calls {
		if c.kind != wideSize {
			continue
		}
		sums := []uint64{0}
		for _, lane := range steps[firstSolo:] {
			next := sort.Search(len(lane), func(i int) bool { return lane[i].position > c.position })
			var held uint64
			if next > 0 {
				held = lane[next-1].bytes
			}
			for i, sum := range slices.Clone(sums) {
				sums[i] += held
				// An earlier try of the next report may be in already.
				if next < len(lane) && lane[next].retried {
					sums = append(sums, sum+lane[next].bytes)
				}
			}
		}
		if !slices.Contains(sums, c.size.bytes) {
			f.add("wide size", "%d bytes at position %d, where the reports make it one of %v", c.size.bytes, c.position, sums)
		}
	}
}
