package independent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// guess is one order of the calls so far: the state after it, and the open calls that are not yet in it.
type guess struct {
	state   any
	pending []*call
}

func (c *call) onlyReads() bool {
	return c.kind == keyLookup || c.kind == idLookup || c.kind == laneSize
}

// firstUnexplained returns the first call to end that no linearization can include, or nil. A write joins an order
// only when some call ends and needs it. A read joins as soon as it fits, which can spoil nothing. Porcupine
// also tries leaving it out, so each read that a frozen replica keeps open doubles its work.
func firstUnexplained(model porcupine.Model, calls []call) (unexplained *call) {
	fits := func(state any, c *call) bool {
		if !c.onlyReads() {
			return false
		}
		ok, _ := model.Step(state, c, nil)
		return ok
	}
	guesses := []guess{{state: model.Init()}}
	var include func(g guess, ended *call)
	include = func(g guess, ended *call) {
		if !slices.Contains(g.pending, ended) {
			if !slices.ContainsFunc(guesses, func(h guess) bool { return slices.Equal(g.pending, h.pending) && model.Equal(g.state, h.state) }) {
				guesses = append(guesses, g)
			}
			return
		}
		for _, write := range g.pending {
			if write.onlyReads() {
				continue
			}
			if ok, state := model.Step(g.state, write, nil); ok {
				include(guess{state, slices.DeleteFunc(slices.Clone(g.pending), func(c *call) bool { return c == write || fits(state, c) })}, ended)
			}
		}
	}
	inRealTime(calls, func(ended *call) {
		before := guesses
		guesses = nil
		for _, g := range before {
			include(g, ended)
		}
		if len(before) > 0 && len(guesses) == 0 {
			unexplained = ended
		}
	}, func(begun *call) {
		for i, g := range guesses {
			if !fits(g.state, begun) {
				guesses[i].pending = append(guesses[i].pending, begun)
			}
		}
	})
	return unexplained
}

// randomHistory has calls that overlap. Each took effect in its turn, unless its times were then drawn wrongly.
func randomHistory(rng *rand.Rand) (calls []call) {
	var m laneMap
	for i := range 2 + rng.IntN(14) {
		from := rng.IntN(3)
		c := call{kind: keyLookup, from: from, found: m.cells[from].shown()}
		if rng.IntN(2) == 0 {
			p := piece{id: 1 + rng.Uint64N(3), from: from, to: from + 1 + rng.IntN(2), version: 1 + rng.Uint64N(6)}
			c = call{kind: oneOf(rng, []kind{reportCall, reportCall, unansweredReport}), report: []piece{p}}
			m, c.saved = m.apply(c.report)
		}
		if rng.IntN(5) == 0 {
			i = rng.IntN(16)
		}
		c.sent, c.back = time.Duration(i-rng.IntN(4)), time.Duration(i+rng.IntN(4))
		calls = append(calls, c)
	}
	return calls
}

func TestTheSearchAgreesWithPorcupine(t *testing.T) {
	rng, verdicts := random(0), map[bool]int{}
	for range 5000 {
		calls := randomHistory(rng)
		var operations []porcupine.Operation
		for i, c := range calls {
			operations = append(operations, porcupine.Operation{Input: &calls[i], Call: int64(c.sent), Return: int64(c.back)})
		}
		legal := porcupine.CheckOperations(laneModel, operations)
		require.Equal(t, legal, firstUnexplained(laneModel, calls) == nil, "%+v", calls)
		verdicts[legal]++
	}
	require.Greater(t, min(verdicts[true], verdicts[false]), 500)
}

func TestTheSearchDecidesBesideManyOpenReads(t *testing.T) {
	record := soundMapRecord()
	for range 100 {
		record.calls = append(record.calls, call{kind: idLookup, lane: firstSolo, id: 99, back: time.Hour})
	}
	require.Empty(t, record.check())
	record.calls[4].found = piece{}
	require.Contains(t, record.check()["linearizable"][0], "no order explains {kind:lookup by key")
}
