package plan

import (
	"bytes"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// Stuck is a store's copy, and the first range of it that nobody can serve.
type Stuck struct {
	Range region.Range
	Store uint64
}

// judgeCopies sets aside the superseded copies whose first key no other has, since nobody is left to tell their stores to delete them.
// The map can be wrong, and the operator agrees only to the loss of the keys that are granted. So each of those copies'
// other keys must stay in newer copies alone.
func judgeCopies(copies []Held) (kept, outranked []Held) {
	lost := uncovered(slices.DeleteFunc(slices.Clone(copies), func(h Held) bool { return h.Superseded }))
	goes := make([]bool, len(copies))
	for i, h := range copies {
		goes[i] = covers(lost, h.Range.Start)
	}
	for again := len(lost) > 0; again; {
		again = false
		for i, j := range overlapping(copies) {
			if goes[i] && !goes[j] && (copies[j].Epoch.Compare(copies[i].Epoch) <= 0 || copies[j].Range.Contains(copies[i].Range.Start)) {
				goes[i], again = false, true
			}
		}
	}
	for i, h := range copies {
		if goes[i] {
			outranked = append(outranked, h)
		} else {
			kept = append(kept, h)
		}
	}
	return kept, outranked
}

// findStuck looks for keys whose every copy has no leader, and too few peers that could vote for it. Such a copy may be
// the last, or hold a live region's keys too, so no plan deletes it.
func findStuck(kept []Held, answers []Answer) (stuck []Stuck) {
	_, unserved := findUnable(kept, answers, nil)
	unable, unserved := findUnable(kept, answers, unserved)
	for _, h := range unable {
		gaps := endingAfter(unserved, h.Range.Start)
		if len(gaps) == 0 || !h.Range.Overlaps(gaps[0]) {
			continue
		}
		keys := gaps[0]
		if bytes.Compare(keys.Start, h.Range.Start) < 0 {
			keys.Start = h.Range.Start
		}
		if end := h.Range.End; len(end) > 0 && keys.EndsAfter(end) {
			keys.End = end
		}
		stuck = append(stuck, Stuck{keys, h.Store})
	}
	return stuck
}

// findUnable returns the copies that can have no leader, and the keys that no other has. A copy whose first key is dead
// never learns of a split, and so is no help to the other pieces.
func findUnable(kept []Held, answers []Answer, dead []region.Range) (unable []Held, unserved []region.Range) {
	peersOf := func(h Held) []uint64 {
		own, _ := find(answers, h.Store)
		return answers[own].Leaderless[h.ID]
	}
	votes := map[int][]uint64{}
	// A follower may still hear a leader whose majority has been removed.
	doomed := map[int]bool{}
	for i, j := range overlapping(kept) {
		if kept[i].ID == kept[j].ID && kept[i].Epoch == kept[j].Epoch && lacksStores(kept[j], answers) {
			doomed[i] = true
		}
		// A later copy votes for no earlier one. A learner is among its own peers, but not among its fellows'.
		order, theirs := kept[j].Epoch.Compare(kept[i].Epoch), peersOf(kept[j])
		if slices.Contains(peersOf(kept[i]), kept[j].Store) && kept[j].Range.Contains(kept[i].Range.Start) && !covers(dead, kept[j].Range.Start) &&
			(order < 0 || order == 0 && slices.Contains(theirs, kept[i].Store)) {
			votes[i] = append(votes[i], kept[j].Store)
		}
	}
	var able []Held
	for i, h := range kept {
		own, _ := find(answers, h.Store)
		if peers := peersOf(h); len(peers) == 0 && !doomed[i] || slices.Contains(peers, h.Store) && elects(append(votes[i], h.Store), peers, answers[own].Swapping[h.ID]) {
			able = append(able, h)
		} else {
			unable = append(unable, h)
		}
	}
	return unable, uncovered(able)
}

// lacksStores says that a copy has no leader, and that too few of its peers' stores are left to elect one.
func lacksStores(h Held, answers []Answer) bool {
	own, _ := find(answers, h.Store)
	peers := answers[own].Leaderless[h.ID]
	left := slices.DeleteFunc(slices.Clone(peers), func(store uint64) bool {
		_, asked := find(answers, store)
		return !asked
	})
	return len(peers) > 0 && !elects(left, peers, answers[own].Swapping[h.ID])
}

// elects says whether votes are a majority of peers, or in a swap, of those before it and of those after it.
func elects(votes, peers, swapping []uint64) bool {
	if len(swapping) == 0 {
		return 2*len(votes) > len(peers)
	}
	return !slices.ContainsFunc(swapping, func(without uint64) bool {
		count := len(votes)
		if slices.Contains(votes, without) {
			count--
		}
		return 2*count <= len(peers)-1
	})
}

func covers(ranges []region.Range, key []byte) bool {
	ranges = endingAfter(ranges, key)
	return len(ranges) > 0 && ranges[0].Contains(key)
}

// endingAfter is for ranges that are in order, and do not overlap.
func endingAfter(ranges []region.Range, key []byte) []region.Range {
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].EndsAfter(key) }):]
}
