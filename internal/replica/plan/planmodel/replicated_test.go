package planmodel

import (
	"testing"

	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/plan/plantest"
)

// replicated is one key on three stores that keep no claims, and one survey. Each set has stores.
type replicated struct {
	roster, copies set
	// sent has those to which a copy is on its way, under the last plan. It can arrive at any later time.
	sent             set
	paused, answered set
	listed           set // They answered that they have a copy.
	planned          bool
	owing            set
	anew             bool // Ghost: the key was made anew, so every other copy is a second owner's.
}

func TestKeysAreMadeAnewOnlyIfNoCopyIsLeft(t *testing.T) {
	for name, without := range map[string]rule{"": 0, "joining pauses": joiningPauses, "silence is no answer": wholeRoster, "a copy has a generation": parcelHasGeneration} {
		t.Run(name, func(t *testing.T) {
			sys := system[replicated]{initial: replicated{roster: below(maxStores), copies: only(0)}}
			sys.expand = func(w *steps[replicated]) { replicatedSteps(w, without) }
			sys.flaw = func(s *replicated) string {
				if s.anew && s.copies != 0 {
					return twoOwners
				}
				return ""
			}
			sys.expect(t, map[bool]string{true: twoOwners}[without != 0])
		})
	}
}

func replicatedSteps(w *steps[replicated], without rule) {
	s := w.from
	var answers []plantest.Answer
	for i := range maxStores {
		me := only(i)
		if !s.roster.has(i) {
			continue
		}
		n := w.step(fault, "store %d is given up", i)
		n.roster, n.copies, n.answered = s.roster&^me, s.copies&^me, s.answered&^me
		if s.copies&^me != 0 {
			w.step(load, "a copy is sent to store %d", i).sent |= me
			w.step(load, "store %d deletes its copy", i).copies &^= me
		}
		if s.sent.has(i) && (!s.paused.has(i) || without == joiningPauses) {
			w.step(load, "store %d takes a copy", i).copies |= me
		}
		if !s.planned {
			n := w.step(automatic, "store %d answers", i)
			n.paused, n.answered, n.listed = s.paused|me, s.answered|me, s.listed&^me|s.copies&me
		}
		if s.owing.has(i) {
			n := w.step(automatic, "store %d saves the plan", i)
			n.owing, n.paused = s.owing&^me, s.paused&^me
			if without != parcelHasGeneration {
				n.sent &^= me
			}
		}
		if a := (plantest.Answer{Store: uint64(i + 1)}); s.answered.has(i) {
			if s.listed.has(i) {
				a.Claims = []plan.Claim{{}}
			}
			answers = append(answers, a)
		}
	}
	if p, err := plantest.Make(answers, anyRelease); err == nil && !s.planned && (s.answered == s.roster || without == wholeRoster) {
		n := w.step(operator, "the plan is committed")
		n.planned, n.owing, n.anew = true, s.roster, len(p.Grants) > 0
	}
}

// awaited is a restored cluster without claims, and the highest timestamp that each of two named stores has used.
type awaited struct {
	bounds     [2]uint8
	registered set
	last       uint8
	wentBack   bool
}

func TestTimestampsWaitForTheBoundsOfNamedStores(t *testing.T) {
	for waits, flaw := range map[bool]string{true: "", false: timeBack} {
		expand := func(w *steps[awaited]) {
			s := w.from
			for i, bound := range s.bounds {
				n := w.step(automatic, "store %d registers", i)
				n.registered, n.last = s.registered|only(i), max(s.last, bound)
			}
			if s.last < topTimestamp && (s.registered == below(len(s.bounds)) || !waits) {
				n := w.step(load, "a timestamp is handed out")
				n.last, n.wentBack = s.last+1, s.last < max(s.bounds[0], s.bounds[1])
			}
		}
		system[awaited]{initial: awaited{bounds: [2]uint8{1, 2}}, expand: expand, flaw: func(s *awaited) string {
			return map[bool]string{true: timeBack}[s.wentBack]
		}}.expect(t, flaw)
	}
}
