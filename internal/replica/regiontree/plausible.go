package regiontree

import (
	"fmt"
	"slices"

	"quarry.example/quarry/region"
)

// These rules refuse what no honest history could produce. They start with Rules2.

const (
	// versionStep is how far one report can raise the trusted version, so that a store cannot creep
	// to the limit by one jump after another.
	versionStep = 1 << 10
	// largeSize is the size, in bytes or keys, from which a region counts against its leader. The map
	// has fewer than 2^32 spans, so all smaller regions together fit in half of a 64-bit total.
	largeSize = region.LargeRegionSize
	// maxLargeLoad is how much one store's large regions may hold before they cannot grow.
	maxLargeLoad = 1 << 54
)

// checkVersion refuses a version that is far above every trusted one. highest is that of the spans
// that the report touches. Keys that were never reported can start at any version.
func (t *Tree) checkVersion(r *region.Report, highest uint64) error {
	version := r.Epoch.Version
	if highest == 0 || version-highest <= versionStep || version-min(version, t.trusted) <= region.MaxEpochJump {
		return nil
	}
	return fmt.Errorf("version %d is too far ahead: its keys are at version %d, and the map takes none above %d",
		version, highest, max(t.trusted+region.MaxEpochJump, highest+versionStep))
}

// trust moves the trusted version towards that of a report that is being saved over t.overlap.
func (t *Tree) trust(version uint64) {
	if version <= t.trusted {
		return
	}
	if t.rules >= Rules2 && t.overlap.highest != 0 && version-t.trusted > versionStep {
		version = t.trusted + versionStep
	}
	t.trusted = version
}

// checkGrowth refuses a report whose conf_ver or size has grown beyond belief. held is the record of
// its ID, which is empty for a new one.
func (t *Tree) checkGrowth(r *region.Report, held *record) error {
	if confVer := r.Epoch.ConfVer; held.id != 0 && confVer > held.confVer && confVer-held.confVer > region.MaxEpochJump {
		return fmt.Errorf("conf_ver %d is too far ahead: region %d is at conf_ver %d", confVer, r.ID, held.confVer)
	}
	return t.checkLoad(r, held, load{})
}

// checkLoad refuses to let a large region grow on a store that leads too much, with more added.
func (t *Tree) checkLoad(r *region.Report, held *record, more load) error {
	if t.admitted || r.Unmeasured || !isLarge(r.Bytes, r.Keys) || r.Bytes <= held.bytes && r.Keys <= held.keys {
		return nil
	}
	if load := t.largeLoads[r.Leader].plus(t.sweeper.lingering[r.Leader]).plus(more); max(load.bytes, load.keys) > maxLargeLoad {
		return fmt.Errorf("store %d already leads %d bytes and %d keys in large regions, past the limit of %d",
			r.Leader, load.bytes, load.keys, uint64(maxLargeLoad))
	}
	return nil
}

// load is the sum of the large regions that one store leads.
type load struct {
	bytes, keys uint64
}

func (l load) plus(other load) load { return load{l.bytes + other.bytes, l.keys + other.keys} }

// loads has a load for each store.
type loads map[uint64]load

func (l *loads) add(store uint64, more load) {
	if *l == nil {
		*l = loads{}
	}
	(*l)[store] = (*l)[store].plus(more)
}

// stores returns the stores in order.
func (l *loads) stores() (stores []uint64) {
	for store := range *l {
		stores = append(stores, store)
	}
	slices.Sort(stores)
	return stores
}

func isLarge(bytes, keys uint64) bool { return bytes|keys >= largeSize }

// charge counts a region against its leader if it is large, and refund undoes that.
func (t *Tree) charge(r *record) {
	if isLarge(r.bytes, r.keys) {
		t.largeLoads.add(t.leaderOf(r), load{r.bytes, r.keys})
	}
}

func (t *Tree) refund(r *record) {
	if isLarge(r.bytes, r.keys) {
		t.largeLoads.add(t.leaderOf(r), load{-r.bytes, -r.keys})
	}
}
