package storehost

import (
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// sizer draws the sizes that heartbeats carry.
type sizer struct {
	rng   *rand.Rand
	table *table.Table
	usual *workload.Dist
	// changedFraction is the share of heartbeats that carry a new size.
	changedFraction float64
	// resizes only grows, so that a region can name one by its index.
	resizes []*resize
}

// resize gives some keys' regions a distribution of sizes of their own.
type resize struct {
	keys   region.Range
	bytes  workload.Dist
	undone bool
}

func (s *sizer) add(r *resize) { s.resizes = append(s.resizes, r) }

// update gives a region a new size if its distribution has changed, and otherwise by chance.
func (s *sizer) update(row *table.Row) {
	source, bytes := uint16(0), s.usual
	for i, r := range slices.Backward(s.resizes) {
		if !r.undone && r.keys.Overlaps(s.table.Range(row)) {
			source, bytes = uint16(i+1), &r.bytes
			break
		}
	}
	if row.SizeSource != source || chance(s.rng, s.changedFraction) {
		row.SizeSource, row.Bytes = source, uint64(bytes.Int(s.rng))
	}
}

func chance(rng *rand.Rand, fraction float64) bool { return fraction > 0 && rng.Float64() < fraction }
