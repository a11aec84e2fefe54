package wire

import (
	"cmp"
	"time"

	"quarry.example/quarry/api/quarryv1"
)

const (
	// LoadPeriod is the least time that a store's report of its load covers.
	LoadPeriod = 5 * time.Second
	// MaxLoadItems is the most regions, and the most samples, in such a report.
	MaxLoadItems = 32
	// MaxLoadBytes is its greatest length.
	MaxLoadBytes = 64 << 10
	// MaxWarmRegions is the most regions that it lists after those.
	MaxWarmRegions = 1024
)

// HottestFirst orders regions by their load.
func HottestFirst(a, b *quarryv1.HotRegion) int {
	return cmp.Or(cmp.Compare(b.GetRates().GetLoad(), a.GetRates().GetLoad()), cmp.Compare(a.GetId(), b.GetId()))
}
