// Package regiontree is the authoritative region map, as a pure state machine: it has no clock,
// goroutine or I/O, and the same log gives the same map on every replica.
//
// The map is a sequence of spans, regions and gaps, that covers every key once. For any one key
// the version only rises, short of a Reset, and from that the rules in judge.go follow.
//
// The caller brackets each log entry with Begin and End, passes only reports that have passed
// their Validate, and calls Free when done. Reports are only borrowed. The tree's methods must run alone.
// Everything else reads a State that Freeze gave, on any goroutine: Views, the size index and a Snapshotter.
// The caller says with Reclaim when those have moved on. While the tree is Sweeping, somebody must call Sweep.
package regiontree

import (
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Tree is the region map.
type Tree struct {
	pool       slab.Pool
	records    records
	peers      *slab.Arena
	order      *keytree.Tree
	ids        idTable
	total      keytree.Weight
	tombstones tombstones
	revoked    revocations
	floors     floors
	sweeper    sweeper
	limits     limits

	rules Rules
	// trusted is the highest version that the map's history accounts for.
	trusted uint64
	// largeLoads has, by store, the sum of the large regions that it leads.
	largeLoads loads
	// highestID is at least every ID that is in the map or has a tombstone.
	highestID uint64
	resets    resetDates
	// refused has, for IDs with a revocation, the position at which each was first told since the last Reset that it is outdated.
	refused ledger

	position uint64
	now      int64
	// stamp is what a region reported in this entry is given.
	stamp heard
	// compactionCredit is what compaction may still spend in this entry, in lookups of IDs.
	compactionCredit int
	// compacted counts its tries in this entry, and broad the spans that broad reports have touched. paced says that both are limited.
	compacted, broad int
	paced            bool
	// bounded says that BoundMemory holds in this entry.
	bounded bool

	rerouted    []uint64
	evictions   []Eviction
	displaced   []region.Region
	pardons     func(*region.Report) bool
	invalid     map[reportName]error
	snapshotter *Snapshotter
	// snapshotPool belongs to each snapshotter in turn.
	snapshotPool *slab.Pool

	// admitted says that the reports are pieces which have met the stores' limits together.
	admitted bool
	turns    turns
	// prepaid says that their tidying has been done.
	prepaid bool
	// unknown has IDs that no rule knows, as Prepay found them. A rule learns of an ID only after it has been filed. It may differ between replicas.
	unknown idRange

	// run has the keys of new gaps, which have no leaf yet. While carving, they wait there.
	run     keytree.Run
	carving bool

	// Working space for judging.
	present    State
	view       View
	members    members
	cursor     keytree.Cursor
	overlap    overlap
	barrier    barrier
	growth     growth
	last       keytree.Cursor
	swept      keytree.Cursor
	warming    [3][]uint32
	warmingIDs []uint64
	// near is a slot, in any state, that the next new ID is likely to lie beside.
	near uint32
	// visits counts the spans walked over or swept and the IDs looked up, so that the work can be priced, and tests can bound it.
	visits uint64

	stores stores
}

// limits are part of the rules, so only tests may choose others.
type limits struct {
	// tombstones is how many each queue of tombstones keeps in any case, and runs the most that Rules2 has.
	tombstones, runs int
	// narrow is the most spans that a report replaces one by one. It is at least 2.
	narrow int
	// allowance is the most that a store's account or its holdings may come to, and freeRuns how many runs
	// there are before it pays for more.
	allowance uint64
	freeRuns  int
}

var usualLimits = limits{tombstones: 1 << 16, runs: 1 << 20, narrow: 16, allowance: 1 << 30, freeRuns: 1 << 16}

// New returns a map that is one gap.
func New() *Tree {
	t := newEmpty()
	t.addGap(nil, 0, 0, heardAt(0, !t.tombstones.cycle))
	t.order.InsertRun(&t.run, 0)
	return t
}

func newEmpty() *Tree {
	t := &Tree{rules: Rules1, limits: usualLimits, floors: floors{}, invalid: map[reportName]error{}, snapshotPool: new(slab.Pool)}
	t.stores = stores{ids: []uint64{0}, books: []book{{}}, numbers: map[uint64]storeNumber{}}
	t.records.Versioned = slab.NewVersioned[record](&t.pool)
	t.peers = slab.NewArena(&t.pool)
	t.order = keytree.New(&t.pool, &t.records)
	t.ids = newIDTable(&t.pool, &t.records)
	return t
}

// Free releases the tree's memory. Neither the tree nor anything borrowed from it may be used again.
func (t *Tree) Free() {
	t.pool.Free()
	t.snapshotPool.Free()
}

// Rules is a cluster version whose rules and snapshot format a tree follows.
type Rules uint8

// The cluster versions that changed the rules.
const (
	Rules1 Rules = 1 + iota
	Rules2
	Rules3
	Rules4
	Rules5
	Rules6
	Rules7
	NewestRules = Rules7
)

// Upgrade turns on the rules of a cluster version, for good. A new tree follows Rules1. It counts as a change.
func (t *Tree) Upgrade(to Rules) {
	if t.rules < Rules5 && to >= Rules5 {
		// Until now a sweep has lowered the holdings at each replica's own pace.
		t.sweepDownTo(0)
		for i, b := range t.stores.books {
			t.stores.books[i].claim = b.holdings
		}
	}
	t.rules = max(t.rules, min(to, NewestRules))
}

// Begin starts the log entry at position, which the leader stamped with nowMillis. An entry
// without a stamp passes 0, and must hold no reports.
func (t *Tree) Begin(position uint64, nowMillis int64) {
	t.position, t.now, t.rerouted = position, nowMillis, spoil.Slice(t.rerouted)
	t.stamp, t.evictions, t.displaced = heardAt(nowMillis, t.tombstones.cycle), nil, nil
	t.compactionCredit, t.compacted, t.broad, t.paced, t.bounded = 0, 0, 0, false, false
	t.turns = turns{}
	if len(t.invalid) > 0 {
		clear(t.invalid)
	}
}

// Pace holds the present entry to compactionsWhenPaced and broadPerEntry. It is a rule of cluster version 8, whose snapshots are those of Rules7.
func (t *Tree) Pace() { t.paced = true }

// BoundMemory has the present entry keep the tombstones within their room, and leave room in each store's allowance
// for its lists of peers, and pay the sweep's debt by the clock. It is a rule of cluster version 9.
func (t *Tree) BoundMemory() { t.bounded = true }

// End finishes the entry, and returns the IDs whose range, epoch, leader, term, peers, roles or presence
// it changed, perhaps with repeats. They are valid until the next Begin.
func (t *Tree) End() (rerouted []uint64) {
	if t.now != 0 {
		t.pay(t.entryPays())
		t.endCycleIfDue()
		if t.rules >= Rules6 {
			t.compact(compactionsPerEntry)
		} else {
			t.compact(earlierCompactionsPerEntry)
		}
	}
	return t.rerouted
}

// Position returns the position of the last entry begun.
func (t *Tree) Position() uint64 { return t.position }

// Visits counts the spans that this process has walked over or swept. Replicas differ in it.
func (t *Tree) Visits() uint64 { return t.visits }

// Total returns the sums of the whole map.
func (t *Tree) Total() keytree.Weight { return t.total }

func (t *Tree) spans() uint64 { return t.total.Regions + t.total.Gaps }

// Departed returns how many tombstones, and runs of them, the tree keeps.
func (t *Tree) Departed() int { return t.tombstones.records() }
