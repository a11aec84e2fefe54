package regiontree

import (
	"bytes"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// guessGroup is how many IDs are searched for together.
const guessGroup = 2 * slab.WarmGroup

// Hint is a guess at the slot of a report's region or, for a new one, of the span where it starts. A wrong one costs only time.
type Hint = uint32

// Guess fills in a hint for each report.
func (s *State) Guess(reports []region.Report, hints []Hint) {
	for start := 0; start < len(reports); start += guessGroup {
		s.guessByID(reports[start:min(start+guessGroup, len(reports))], hints[start:])
	}
	s.guessByKey(reports, hints[:len(reports)])
}

// guessByKey finds where new regions start. Searching for many together overlaps the cache misses, which
// are most of a first load. One that continues the report before it, as a split's pieces do, needs no search.
func (s *State) guessByKey(reports []region.Report, hints []Hint) {
	var places [keytree.MaxSeeks]int
	var keys [keytree.MaxSeeks][]byte
	var spots [keytree.MaxSeeks]keytree.Spot
	for next := 0; next < len(hints); {
		count := 0
		for ; next < len(hints) && count < len(keys); next++ {
			if hints[next] != 0 || reports[next].Short {
				continue
			}
			if start := reports[next].Range.Start; next == 0 || !bytes.Equal(start, reports[next-1].Range.End) {
				places[count], keys[count] = next, start
				count++
			}
		}
		s.Keys.SeekMany(keys[:count], spots[:])
		for i, place := range places[:count] {
			hints[place] = spots[i].Slot
		}
	}
}

// GuessBeats is Guess for beats.
func (s *State) GuessBeats(beats []Beat, hints []Hint) {
	for i := range beats {
		hints[i] = s.layout.hash(beats[i].ID)
	}
	for group := range slices.Chunk(hints[:len(beats)], guessGroup) {
		s.guessByHash(group)
	}
}

func (s *State) guessByID(reports []region.Report, hints []Hint) {
	for i := range reports {
		hints[i] = s.layout.hash(reports[i].ID)
	}
	s.guessByHash(hints[:len(reports)])
}

// guessByHash turns the hashes of some IDs into hints. A heartbeat is two dependent cache misses and little
// else, and this is the first. Its reads race with changes, which can only spoil a guess.
//
//go:norace
func (s *State) guessByHash(hints []Hint) {
	var hashes, buckets [guessGroup]uint32
	var places [guessGroup]uint8
	for i, hash := range hints {
		hashes[i], buckets[i], places[i] = hash, s.layout.home(hash), uint8(i)
	}
	// Those that lie past a full bucket go round again.
	for left := len(hints); left > 0; {
		searched := places[:left]
		s.buckets.Warm(buckets[:left])
		left = 0
		for i, place := range searched {
			b := s.buckets.Glimpse(buckets[i])
			if hints[place] = b.guess(hashes[place]); hints[place] == 0 && b.isFull() {
				buckets[left], places[left] = following(buckets[i]), place
				left++
			}
		}
	}
}
