package surveying

import (
	"fmt"
	"slices"
	"sort"

	"quarry.example/quarry/server/internal/replica/plan"
)

// exposeOldFolder says what to do about a folder that a closed cluster's plan shows to be an old copy, or returns "".
// A giver saves that a region is leaving before anybody can take it. So within one generation, a folder that still owns keys
// which were released later lacks that save, and may lack writes to its other regions too.
func exposeOldFolder(p *plan.Plan, gone []uint64) string {
	for _, old := range p.Outranked {
		if _, isGone := slices.BinarySearch(gone, old.Store); isGone || old.Taker != 0 || old.Doubted || old.Generation == 0 {
			continue
		}
		at := sort.Search(len(p.Kept), func(i int) bool { return p.Kept[i].Range.EndsAfter(old.Range.Start) })
		for ; at < len(p.Kept) && old.Range.EndsAfter(p.Kept[at].Range.Start); at++ {
			if kept := p.Kept[at]; kept.Generation == old.Generation && kept.Released > old.Released {
				return fmt.Sprintf("store %d's folder is an old copy, since it still owns keys that have moved to store %d: start it on its newest folder, "+
					"or if that is lost, accept the loss of what this one lacks, by adding --accept-old-folders when you name the stores", old.Store, kept.Store)
			}
		}
	}
	return ""
}
