package surveying

import (
	"fmt"
	"iter"
	"slices"

	"quarry.example/quarry/server/internal/replica/plan"
)

// exposeOldFolder says what to do about a folder that a closed cluster's plan shows to be an old copy, or returns "".
// A giver saves that a region is leaving before anybody can take it. So within one generation, a folder that still owns keys
// which were released later lacks that save, and may lack writes to its other regions too.
func exposeOldFolder(p *plan.Plan, gone []uint64) string {
	// Both lists are in key order, and no two that are kept overlap. olds are those that may overlap the present one.
	nextOld, stop := iter.Pull(p.Outranked)
	defer stop()
	var olds []plan.Held
	old, more := nextOld()
	for kept := range p.Kept {
		if !more && len(olds) == 0 {
			break
		}
		olds = slices.DeleteFunc(olds, func(old plan.Held) bool { return !old.Range.EndsAfter(kept.Range.Start) })
		for _, old := range olds {
			if cause := describeOldFolder(old, kept); cause != "" {
				return cause
			}
		}
		for ; more && kept.Range.EndsAfter(old.Range.Start); old, more = nextOld() {
			if _, isGone := slices.BinarySearch(gone, old.Store); isGone || old.Taker != 0 || old.Doubted || old.Generation == 0 {
				continue
			}
			if cause := describeOldFolder(old, kept); cause != "" {
				return cause
			}
			if len(kept.Range.End) > 0 && old.Range.EndsAfter(kept.Range.End) {
				olds = append(olds, old.Clone())
			}
		}
	}
	return ""
}

func describeOldFolder(old, kept plan.Held) string {
	if !old.Range.Overlaps(kept.Range) || kept.Generation != old.Generation || kept.Released <= old.Released {
		return ""
	}
	return fmt.Sprintf("store %d's folder is an old copy, since it still owns keys that have moved to store %d: start it on its newest folder, "+
		"or if that is lost, accept the loss of what this one lacks, by adding --accept-old-folders when you name the stores", old.Store, kept.Store)
}
