package state

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/legacy"
	"quarry.example/quarry/server/internal/replica/state/once"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/planning"
	"quarry.example/quarry/server/internal/replica/state/revocations"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

// tables is the state other than the map.
type tables struct {
	version  Version
	counters *counters.Table
	feeds    *feeds.Table
	orders   *orders.Table
	planning *planning.Table
	writes   *once.Table

	revocations *revocations.Table
	registry    *stores.Table
	surveys     *surveys.Table
	// handlings are the commands of the version in force.
	handlings map[Kind]handling
	// stores is registry, unless a state of version 5 or earlier has been opened. Then it is legacy, and registry is empty.
	stores storeTable
	legacy *legacy.Table
	// staged is the split whose last part has yet to come, if any. Only the applying goroutine uses it.
	staged *stagedSplit
	// sparePieces is room for the next.
	sparePieces []region.Report
	// ancestors are the IDs of the clusters that this one was restored from, oldest first.
	ancestors []uint64
	// rescuedFrom has the addresses of the last one's members, from Descend until Refound.
	rescuedFrom []string
}

// storeTable is what reports, readers and snapshots need of a store table.
type storeTable interface {
	// Hear notes that a store has reported, and says whether it is registered and not removed. Known says whether it
	// ever was. Both run for every heartbeat, and without the lock, so Hear may change only atomic values.
	Hear(at rules.Step, id uint64) bool
	Known(id uint64) bool

	Page(afterID, changedAfter uint64, withRemoved bool, limit int) (page []*quarryv1.Store, more bool)
	Count() int
	// InheritExpiry says whether every store knows what the earlier owners of its keys have discarded.
	InheritExpiry() bool

	// CaptureRecords is called between two entries, and what it returns while the snapshot is written.
	CaptureRecords() func() []*quarryv1.Store
	LoadRecord(*quarryv1.Store)
	Sections() []rules.Section
}

// newTables returns the empty tables of a version.
func newTables(version Version, regions *regionmap.Map) tables {
	t := tables{version: version, counters: new(counters.Table), feeds: feeds.New(), orders: orders.New(version, regions), writes: once.New(), revocations: revocations.New()}
	t.planning = planning.New(t.feeds, t.orders)
	t.orders.Planners = t.planning
	t.registry = stores.New(t.counters, t.feeds, t.orders)
	t.surveys = surveys.New(t.registry, t.counters, t.feeds, regions)
	t.stores, t.orders.Stores, t.handlings = t.registry, t.registry, commandsOf(version)
	if version <= LastLegacy {
		t.openLegacy(regions)
	}
	return t
}

// sections are whatever a snapshot has beside its first numbers, its lists and the map.
func (t *tables) sections() []rules.Section {
	return slices.Concat(t.counters.Sections(), t.feeds.Sections(), t.orders.Sections(), t.writes.Sections(), t.stores.Sections(), t.surveys.Sections(),
		t.planning.Sections(), t.revocations.Sections(), t.ancestrySections(), t.stagingSections())
}
