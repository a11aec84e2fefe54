package plan

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// Stuck is a store's copy, and the first range of it that nobody can serve.
type Stuck struct {
	Range region.Range
	Store uint64
}

// judgeCopies fills in all but the grants for stores that keep no claims, and returns the keys that need those.
func (p *Plan) judgeCopies(copies Claims, answers []Answer) (lost []region.Range) {
	var superseded, leaderless bool
	lost = uncovered(where(copies, func(_ int, h Held) bool {
		superseded, leaderless = superseded || h.Superseded, leaderless || len(h.Peers) > 0
		return !h.Superseded
	}))
	p.Kept, p.Outranked = copies, none
	if superseded && len(lost) > 0 {
		p.Kept, p.Outranked = findLeftBehind(copies, lost).divide(copies)
		lost = uncovered(p.Kept)
	}
	if leaderless {
		p.Stuck = findStuck(p.Kept, answers)
	}
	return lost
}

// findLeftBehind finds the superseded copies whose first key no other has, since nobody is left to tell their stores to delete them.
// The map can be wrong, and the operator agrees only to the loss of the keys that are granted. So each of those copies'
// other keys must stay in newer copies alone.
func findLeftBehind(copies Claims, lost []region.Range) (goes marks) {
	for h := range copies {
		goes = append(goes, covers(lost, h.Range.Start))
	}
	for again := slices.Contains(goes, true); again; {
		again = false
		sweep(copies, func(a, b *open) {
			if goes.has(a.at) && !goes.has(b.at) && (b.Epoch.Compare(a.Epoch) <= 0 || b.Range.Contains(a.Range.Start)) {
				goes[a.at], again = false, true
			}
		}, func(*open) {})
	}
	return goes
}

// findStuck looks for keys whose every copy has no leader, and too few peers that could vote for it. Such a copy may be
// the last, or hold a live region's keys too, so no plan deletes it.
func findStuck(kept Claims, answers []Answer) iter.Seq[Stuck] {
	_, unserved := findUnable(kept, answers, nil)
	if len(unserved) == 0 {
		return none
	}
	unable, unserved := findUnable(kept, answers, unserved)
	return func(yield func(Stuck) bool) {
		for h := range unable {
			gaps := endingAfter(unserved, h.Range.Start)
			if len(gaps) > 0 && h.Range.Overlaps(gaps[0]) && !yield(Stuck{cloneRange(intersect(gaps[0], h.Range)), h.Store}) {
				return
			}
		}
	}
}

// findUnable returns the copies that can have no leader, and the keys that no other has. A copy whose first key is dead
// never learns of a split, and so is no help to the other pieces.
func findUnable(kept Claims, answers []Answer, dead []region.Range) (unable Claims, unserved []region.Range) {
	var found marks
	sweep(kept, func(a, b *open) {
		// A follower may still hear a leader whose majority has been removed.
		if len(a.Peers) == 0 && a.ID == b.ID && a.Epoch == b.Epoch && lacksStores(b.Claim, answers) {
			a.doomed = true
		}
		// A later copy votes for no earlier one. A learner is among its own peers, but not among its fellows'.
		order := b.Epoch.Compare(a.Epoch)
		if slices.Contains(a.Peers, b.Store) && b.Range.Contains(a.Range.Start) && !covers(dead, b.Range.Start) &&
			(order < 0 || order == 0 && slices.Contains(b.Peers, a.Store)) {
			a.votes = append(a.votes, b.Store)
		}
	}, func(c *open) {
		c.votes = append(c.votes, c.Store)
		if able := len(c.Peers) == 0 && !c.doomed || slices.Contains(c.Peers, c.Store) && elects(c.votes, c.Peers, c.Swapping); !able {
			found.add(c.at)
		}
	})
	able, unable := found.divide(kept)
	return unable, uncovered(able)
}

// lacksStores says that a copy has no leader, and that too few of its peers' stores are left to elect one.
func lacksStores(c *Claim, answers []Answer) bool {
	left := slices.DeleteFunc(slices.Clone(c.Peers), func(store uint64) bool {
		_, asked := find(answers, store)
		return !asked
	})
	return len(c.Peers) > 0 && !elects(left, c.Peers, c.Swapping)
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

// intersect is for two ranges that overlap.
func intersect(keys, other region.Range) region.Range {
	if bytes.Compare(keys.Start, other.Start) < 0 {
		keys.Start = other.Start
	}
	if len(other.End) > 0 && keys.EndsAfter(other.End) {
		keys.End = other.End
	}
	return keys
}

func covers(ranges []region.Range, key []byte) bool {
	ranges = endingAfter(ranges, key)
	return len(ranges) > 0 && ranges[0].Contains(key)
}

// endingAfter is for ranges that are in order, and do not overlap.
func endingAfter(ranges []region.Range, key []byte) []region.Range {
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].EndsAfter(key) }):]
}
