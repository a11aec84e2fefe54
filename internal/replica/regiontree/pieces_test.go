package regiontree

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestASplitWithAnInvalidPieceIsRefusedWhole(t *testing.T) {
	jumps := func(r *region.Report) { r.Epoch.ConfVer += 2 * region.MaxEpochJump }
	var heavy []region.Report
	for i, key := range "abcdefghijklmnopqrstuvwxy" {
		heavy = append(heavy, at(uint64(i+2), string(key)+"-"+string(key+1), 6, sized(0, 1<<50)))
	}
	for cause, pieces := range map[string][]region.Report{
		"must raise the version": {at(1, "-m", 5), at(2, "m-", 6)},
		"is too far ahead":       {at(2, "-m", 6), at(1, "m-", 6, jumps)},
		usedUp:                   {at(1, "-g", 6), at(2, "g-m", 6), at(3, "m-t", 6), at(4, "t-", 6)},
		"in large regions":       heavy,
	} {
		s := newScene(t)
		if cause == usedUp {
			s.tree.limits.allowance = 3*spanPrice + 2
		}
		s.expect("saved", at(1, "-", 5))
		answer := s.send(pieces...)
		require.Equal(t, len(pieces), strings.Count(answer, cause), answer)
		s.expectMap("#1 - v5")
	}
}

func TestASplitThatJustFitsItsAllowanceIsSaved(t *testing.T) {
	s := newScene(t)
	s.tree.limits.allowance = 3 * (spanPrice + 1)
	s.expect("saved", at(1, "-", 5))
	s.expect("saved, saved, saved, saved", at(1, "-g", 6), at(2, "g-m", 6), at(3, "m-t", 6), at(4, "t-", 6))
}

func TestAnIdleRegionWithNoCounterIsHeard(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1))
	s.now += 5000
	s.expect("saved", at(1, "-", 1, short))
	require.Equal(t, s.now, s.region(1).HeardMillis)
}

func TestATermHasOneLeaderWhateverTheCounter(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1, led(1, 4), sized(1, 10)))
	s.expect("outdated by #1 - v1", at(1, "-", 1, led(2, 4), sized(2, 10)))
	s.expect("saved", at(1, "-", 1, led(2, 5)))
}

func TestARegionIsUnmeasuredUntilAReportAtItsVersionHasASize(t *testing.T) {
	t.Parallel()
	unmeasured := func(r *region.Report) { r.Unmeasured = true }
	s := newScene(t)
	expect := func(marks ...bool) {
		t.Helper()
		for i, marked := range marks {
			require.Equal(t, marked, s.region(uint64(i+1)).Unmeasured, "region %d", i+1)
		}
	}
	split := []region.Report{at(1, "-m", 2, unmeasured), at(2, "m-", 2, unmeasured)}
	s.expect("saved", at(1, "-", 1, sized(0, 10)))
	s.expect("saved", at(1, "-", 1, unmeasured))
	expect(false)
	s.expect("saved, saved", split...)
	s.expect("saved", at(1, "-m", 2, unmeasured))
	s.tree.Unconfirm(0)
	expect(true, true)
	s.expect("saved", at(2, "m-", 2))
	s.expect("saved, saved", split...)
	expect(true, false)
	s.expect("saved", at(1, "-m", 2, sized(1, 10)))
	expect(false, false)
	s.expect("saved", at(1, "-", 3, unmeasured))
	expect(true)
}
