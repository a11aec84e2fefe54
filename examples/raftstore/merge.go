package main

import (
	"slices"

	"quarry.example/quarry/region"
)

// A merge is two entries. First the right region freezes: it serves nothing, and changes no more. Once every one of
// its copies has saved that, the left region's log takes them in, each on its own store.
//
// That log alone decides. If the left region's epoch changes in any other way, the merge can never happen, and the right one thaws.

// mergeTicks is how long the left region waits for every copy to freeze.
const mergeTicks = 5 * silentTicks

// freeze names the left region, at the epoch and term at which it may take this one in. Index is that of the entry.
type freeze struct {
	Left        uint64
	Epoch       region.Epoch
	Term, Index uint64
}

// mayMerge says whether this store's copy of the left region may yet take this one in.
//
// If that copy has skipped the merge by a snapshot, it is false though the merge happened. No thaw can commit then: the left region's
// epoch has changed again since, which took a majority that has dropped its copies of this one.
func (g *group) mayMerge() bool {
	if g.Frozen == nil {
		return false
	}
	left := g.s.group(g.Frozen.Left).Epoch
	return left.Version <= g.Frozen.Epoch.Version && left.ConfVer <= g.Frozen.Epoch.ConfVer
}

// tickFrozen ends a merge one way or the other, whoever began it. Guards make it harmless to propose twice.
func (g *group) tickFrozen() {
	left := g.s.group(g.Frozen.Left)
	unfrozen := func(id uint64) bool { return id != g.s.id && g.heard[id] != g.Frozen.Index }
	switch g.frozenFor++; {
	case !g.mayMerge():
		_ = g.propose(command{Thaw: true})
	case !left.isLeader() || left.Epoch != g.Frozen.Epoch:
	case left.term != g.Frozen.Term || g.frozenFor > mergeTicks:
		_ = left.propose(command{Bump: true})
	case !slices.ContainsFunc(g.members(), unfrozen):
		_ = left.propose(command{Merge: &g.state})
	}
}

func (g *group) applyMerge(frozen *state) {
	right := g.s.group(frozen.ID)
	if right.Frozen == nil || *right.Frozen != *frozen.Frozen {
		panic("a merge has found no frozen copy to take in")
	}
	right.drop(mergedAway)
	g.Range.End, g.Epoch.Version = frozen.Range.End, max(g.Epoch.Version, frozen.Epoch.Version)+1
}
