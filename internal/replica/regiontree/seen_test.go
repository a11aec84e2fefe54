package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// reset has an entry of its own.
func (s *scene) reset(keys region.Range) {
	s.tree.Begin(s.tree.Position()+1, s.now)
	s.tree.Reset(keys)
	s.tree.End()
}

// sentNow is r from a sender that has heard of the last entry.
func (s *scene) sentNow(r region.Report) region.Report {
	r.Seen = s.tree.Position()
	return r
}

func TestNothingThatWasSentBeforeAResetIsSavedAfterIt(t *testing.T) {
	owner, replaced, taken := at(3, "-m", 5), at(65, "-m", 49), at(66, "-m", 51, sized(7, 1))
	for name, wrong := range map[string]region.Report{
		"what it took":       taken,
		"a later heartbeat":  at(66, "-m", 51, sized(8, 1)),
		"an earlier version": at(66, "-m", 50, sized(9, 1)),
		"what was replaced":  replaced,
		"a new ID":           at(67, "a-b", 60),
		"the owner's ID":     at(3, "-m", 50),
		"a term":             at(3, "-m", 5, led(2, 50)),
		"a term, in short":   at(3, "-m", 5, led(2, 50), short),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for _, r := range []region.Report{owner, replaced, taken} {
				s.expect("saved", r)
			}
			if !wrong.Short {
				wrong = s.sentNow(wrong)
			}
			s.reset(owner.Range)
			for range 3 {
				s.expect("send in full", wrong)
				s.expect("saved", s.sentNow(owner))
				s.restart()
				s.now += 3_600_000
			}
			s.expectMap("#3 -m v5, gap m- v0")
		})
	}
}

func TestASplitFromBeforeAResetIsAskedForWhole(t *testing.T) {
	s := newScene(t)
	s.expect("saved, saved", at(1, "a-m", 1), at(9, "m-", 1))
	left, right := at(2, "a-c", 2), s.sentNow(at(1, "c-n", 2))
	s.reset(at(0, "x-", 0).Range)
	s.expect("send in full, send in full", s.sentNow(left), right)
	s.expect("saved, saved", s.sentNow(left), s.sentNow(right))
}

func TestALateReportDoesNotGetInBehindItsNeighbours(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(9, "-", 9))
	late := s.sentNow(at(3, "c-d", 1))
	s.reset(region.Range{})
	verdicts := make([]region.Verdict, 3)
	s.tree.Heartbeats([]region.Report{s.sentNow(at(1, "a-b", 1)), s.sentNow(at(2, "b-c", 1)), late}, verdicts)
	require.Equal(t, []region.Verdict{region.Saved, region.Saved, region.SendInFull}, verdicts)
}

func TestAnOwnerWithNoCounterReturnsThoughTheOldCopyGoesOn(t *testing.T) {
	owner := at(3, "-m", 5, led(2, 2))
	for name, old := range map[string]region.Report{"another ID": at(8, "-m", 3), "version": at(3, "-m", 4), "term": at(3, "-m", 5)} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.expect("saved", owner)
			for range 2 {
				s.reset(owner.Range)
				s.settle(old)
				first := s.sentNow(owner)
				for range 3 {
					require.Contains(t, s.send(first), "outdated", "it may be a retry of a wrong report")
					s.restart()
					s.now += 3_600_000
				}
				s.expect("saved", s.sentNow(owner))
			}
		})
	}
}
