package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestAnOwnerWithNoCounterReturnsOnceTheOldCopyFallsSilent(t *testing.T) {
	owner := at(3, "-m", 5, led(2, 2))
	for name, old := range map[string]region.Report{"another ID": at(8, "-m", 3), "version": at(3, "-m", 4), "term": at(3, "-m", 5)} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.expect("saved", owner)
			s.tree.Reset(owner.Range)
			s.expect("saved", old)
			for range 6 {
				s.expect("saved", old)
				s.now += 29_000
				require.Contains(t, s.send(owner), "outdated", "it may be a late copy of a wrong report")
			}
			s.restart()
			s.now += 1000
			s.expect("saved", owner)
		})
	}
}
