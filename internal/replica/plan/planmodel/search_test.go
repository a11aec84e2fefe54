package planmodel

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var deep = flag.Bool("deep", false, "search the large scenarios too")

// cause says what takes a step. Progress may rely on the first, or on the first two.
type cause uint8

const (
	automatic cause = iota + 1
	operator
	load
	fault
)

type step[State any] struct {
	to     State
	cause  cause
	format string
	args   [3]int
}

// steps gathers the steps that lead on from one state.
type steps[State any] struct {
	from *State
	next []step[State]
}

// step adds one, and returns its state, to be changed before the next call.
func (s *steps[State]) step(by cause, format string, args ...int) *State {
	s.next = append(s.next, step[State]{to: *s.from, cause: by, format: format})
	added := &s.next[len(s.next)-1]
	copy(added.args[:], args)
	return &added.to
}

// system is what is searched.
type system[State comparable] struct {
	initial State
	expand  func(*steps[State])
	// flaw names the promises that a state breaks.
	flaw func(*State) string
	// If progress is set, steps of that cause or a lesser one must be able to end whatever stuck describes.
	progress cause
	stuck    func(*State) (unwell, mustRecover bool)
}

// origin is the step by which a state was first reached.
type origin struct{ parent, step int32 }

// search visits the states, breadth first, until one has a flaw. It tells them apart by 64-bit hashes.
func (sys system[State]) search() (states int, flaw string, trace []string) {
	seed, s := maphash.MakeSeed(), new(steps[State])
	level, origins := []State{sys.initial}, []origin{{}}
	seen := map[uint64]int32{maphash.Comparable(seed, sys.initial): 0}
	var well, needy []int32
	leadsTo := map[int32][]int32{}
	for id := int32(0); len(level) > 0; {
		var deeper []State
		for l := range level {
			s.from, s.next = &level[l], s.next[:0]
			sys.expand(s)
			for n := range s.next {
				next := &s.next[n]
				hash := maphash.Comparable(seed, next.to)
				to, known := seen[hash]
				if !known {
					to = int32(len(origins))
					seen[hash], origins, deeper = to, append(origins, origin{id, int32(n)}), append(deeper, next.to)
					if flaw := sys.flaw(&next.to); flaw != "" {
						return len(origins), flaw, sys.trace(origins, to)
					}
				}
				if next.cause <= sys.progress {
					leadsTo[to] = append(leadsTo[to], id)
				}
			}
			if sys.progress != 0 {
				if unwell, mustRecover := sys.stuck(&level[l]); !unwell {
					well = append(well, id)
				} else if mustRecover {
					needy = append(needy, id)
				}
			}
			id++
		}
		level = deeper
	}
	recovers := make([]bool, len(origins))
	for len(well) > 0 {
		id := well[len(well)-1]
		if well = well[:len(well)-1]; !recovers[id] {
			recovers[id], well = true, append(well, leadsTo[id]...)
		}
	}
	if at := slices.IndexFunc(needy, func(id int32) bool { return !recovers[id] }); at >= 0 {
		return len(origins), unserved, sys.trace(origins, needy[at])
	}
	return len(origins), "", nil
}

func (sys system[State]) trace(origins []origin, id int32) (lines []string) {
	var path []int32
	for ; id != 0; id = origins[id].parent {
		path = append(path, origins[id].step)
	}
	state := sys.initial
	for _, n := range slices.Backward(path) {
		s := steps[State]{from: &state}
		sys.expand(&s)
		taken := s.next[n]
		args := []any{taken.args[0], taken.args[1], taken.args[2]}
		lines, state = append(lines, fmt.Sprintf(taken.format, args[:strings.Count(taken.format, "%")]...)), taken.to
	}
	return lines
}

// The flaws.
const (
	twoOwners   = "two owners"
	twoClusters = "an owner in each of two clusters"
	lostWrite   = "a confirmed write is lost"
	timeBack    = "a timestamp goes back"
	silentGap   = "a feed has a silent gap"
	needless    = "keys are made anew, though nothing was lost"
	worseCopy   = "keys are made anew from a worse copy than one that answered"
	unserved    = "keys stay unserved"
)

// expect searches, and requires that flaw, or none if it is empty.
func (sys system[State]) expect(t *testing.T, want string) {
	t.Helper()
	states, flaw, trace := sys.search()
	t.Log(strings.Join(append([]string{fmt.Sprintf("%d states. %s", states, flaw)}, trace...), "\n"))
	require.Equal(t, want, flaw)
}
