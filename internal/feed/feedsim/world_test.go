package feedsim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// The tests in this package run the real Store and frontier inside a model of a cluster,
// one step at a time on one goroutine, except in TestAllAtOnce. This file is the stores' side of the model. It knows keys by
// their index in allKeys, and shares no logic with what it checks.

// allKeys are the only keys written, and the only boundaries. Some are immediate successors.
var allKeys = []string{"", "\x00", "a", "b", "b\x00", "c", "d", "e", "f", "g", "g\x00", "h"}

// span is the keys with indexes from lo up to, not including, hi.
type span struct{ lo, hi int }

var everything = span{0, len(allKeys)}

func (s span) has(key int) bool { return s.lo <= key && key < s.hi }

func (s span) keys() region.Range {
	if s.hi == len(allKeys) {
		return region.Range{Start: []byte(allKeys[s.lo])}
	}
	return region.Range{Start: []byte(allKeys[s.lo]), End: []byte(allKeys[s.hi])}
}

func keysIn(keys region.Range) (found []int) {
	for key, name := range allKeys {
		if keys.Contains([]byte(name)) {
			found = append(found, key)
		}
	}
	return found
}

type world struct {
	t *testing.T
	// clock is the latest timestamp, and rises by pace for each. History through discarded is gone.
	clock, pace, discarded region.Timestamp
	// committed is the truth: each key's durable changes, oldest first.
	committed [][]region.Change
	nodes     []*node
	regions   []*modelRegion
	writes    []*write
	feeds     []*feed
	lastTxn   uint64
	// said is a checksum of every frame sent so far.
	said uint32
	// meanwhile runs in the middle of history scans, which end after pieceBytes or when overdue.
	meanwhile  func()
	pieceBytes int
	overdue    func() bool
	// leaderOf is what the map says.
	leaderOf func(key int) uint64
	// told is the term that a node gives Adopt, for the true one. It gives no rank with 0.
	told func(term uint64) uint64
	// usurped is how far a usurper has raised the version and term of the first region by itself.
	usurped struct{ version, term uint64 }
	// stubborn nodes tick without confirming. adopted, if set, is called for each region that has a new owner.
	stubborn bool
	adopted  func(*modelRegion)
	// noSums has a node answer as those of v0.7.0 do. sums and scans count those of each kind, and named has the others' ranges.
	noSums      func() bool
	sums, scans int
	named       []region.Range
}

type modelRegion struct {
	span
	// owner is nil while the region is in transit with handover.
	owner         *node
	handover      storefeed.Handover
	version, term uint64
}

type node struct {
	world *world
	id    uint64
	store *storefeed.Store
	// disk is the history of the keys that the node believes it owns.
	disk [][]region.Change
	// reported is the region that it last led each key in.
	reported []modelRegion
	// lost are the ranges taken over from it, which it finds out when it next confirms.
	lost []span
	// taken is a timestamp on its way to being a tick.
	taken     region.Timestamp
	confirmed bool
	paused    bool
	// failing makes each read of history fail, and read counts the changes that they have yielded.
	failing bool
	read    int
}

type txn struct {
	id     uint64
	commit region.Timestamp
}

// write is one key of a transaction, while it is open.
type write struct {
	*txn
	key   int
	saved *region.Change
	// blind says that it has been adopted with nothing known of its timestamp.
	blind bool
}

// newWorld gives the first node one region with every key.
func newWorld(t *testing.T, nodes int) *world {
	w := &world{t: t, clock: 1, pace: 10, committed: make([][]region.Change, len(allKeys))}
	w.meanwhile, w.pieceBytes, w.overdue = func() {}, math.MaxInt, func() bool { return false }
	w.leaderOf, w.told, w.noSums = w.ownerOf, trueTerm, func() bool { return false }
	for id := range uint64(nodes) {
		n := &node{world: w, id: id + 1, disk: make([][]region.Change, len(allKeys)), reported: make([]modelRegion, len(allKeys))}
		n.store = storefeed.New(n.id, n)
		w.nodes = append(w.nodes, n)
	}
	w.regions = []*modelRegion{{span: everything, version: 1, term: 1, handover: storefeed.Handover{Range: everything.keys()}}}
	w.adopt(w.regions[0], w.nodes[0])
	return w
}

func (w *world) must(err error) {
	if err != nil {
		w.t.Helper()
		w.t.Fatal(err)
	}
}

func (w *world) timestamp() region.Timestamp {
	w.clock += w.pace
	return w.clock
}

func (w *world) regionOf(key int) *modelRegion {
	return w.regions[slices.IndexFunc(w.regions, func(r *modelRegion) bool { return r.has(key) })]
}

// ownerOf returns 0 for a key that is in transit.
func (w *world) ownerOf(key int) uint64 {
	if owner := w.regionOf(key).owner; owner != nil {
		return owner.id
	}
	return 0
}

func (w *world) report() {
	for _, r := range w.regions {
		for key := r.lo; key < r.hi && r.owner != nil; key++ {
			r.owner.reported[key] = *r
		}
	}
}

// mapped returns the last report, by the leader that the map names, of a key and those up to the next.
func (w *world) mapped(key int) *region.Span {
	found := &region.Span{Region: region.Region{Range: span{key, key + 1}.keys(), Leader: w.leaderOf(key)}}
	if found.Leader != 0 {
		r := w.nodes[found.Leader-1].reported[key]
		found.ID, found.Epoch.Version, found.Term = 1, r.version, r.term
	}
	return found
}

// served reports whether the region has a running owner.
func (r *modelRegion) served() bool { return r.owner != nil && !r.owner.paused }

func (w *world) split(at int) {
	if r := w.regionOf(at); r.served() && at > r.lo {
		w.regions = slices.Insert(w.regions, slices.Index(w.regions, r)+1, &modelRegion{span: span{at, r.hi}, owner: r.owner, version: r.version + 1, term: r.term})
		r.hi, r.version = at, r.version+1
		w.report()
	}
}

func (w *world) merge(left *modelRegion) {
	if i := slices.Index(w.regions, left) + 1; i < len(w.regions) && left.served() && w.regions[i].owner == left.owner {
		left.hi, left.version = w.regions[i].hi, max(left.version, w.regions[i].version)+1
		w.regions = slices.Delete(w.regions, i, i+1)
		w.report()
	}
}

func (w *world) release(r *modelRegion) {
	r.handover = r.owner.drop(r.span)
	r.owner = nil
}

func (n *node) drop(keys span) storefeed.Handover {
	handover := n.store.Release(keys.keys())
	// What is left of a released range is half deleted, so reading on would skip changes.
	for key := keys.lo; key < keys.hi; key++ {
		n.disk[key] = n.disk[key][min(1, len(n.disk[key])):]
	}
	return handover
}

func (w *world) adopt(r *modelRegion, n *node) {
	n.dropLost()
	for key := r.lo; key < r.hi; key++ {
		n.disk[key] = slices.Clone(w.committed[key])
	}
	r.owner, r.term = n, r.term+1
	r.handover.Epoch.Version, r.handover.Term = r.version, w.told(r.term)
	w.report()
	w.must(n.store.Adopt(r.handover))
	if w.adopted != nil {
		w.adopted(r)
	}
}

func (w *world) move(r *modelRegion, to *node) {
	w.release(r)
	w.adopt(r, to)
}

// recoverRegion makes the handover that a node would from a region's durable state. Saved writes
// are history by then. The others stay open, with or without what is known of their timestamps.
func (w *world) recoverRegion(r *modelRegion, knowsTimestamps bool) {
	r.owner, r.handover = nil, storefeed.Handover{Range: r.keys()}
	w.writes = slices.DeleteFunc(w.writes, func(wr *write) bool { return r.has(wr.key) && wr.saved != nil })
	for _, wr := range w.writes {
		if !r.has(wr.key) {
			continue
		}
		open := storefeed.OpenWrite{Txn: wr.id, Key: []byte(allKeys[wr.key])}
		if knowsTimestamps && wr.commit != 0 {
			open.After = wr.commit - 1
		}
		wr.blind = open.After == 0
		r.handover.Open = append(r.handover.Open, open)
	}
}

// depose takes a region from its owner without the owner's knowledge.
func (w *world) depose(r *modelRegion, knowsTimestamps bool) {
	r.owner.lost = append(r.owner.lost, r.span)
	w.recoverRegion(r, knowsTimestamps)
}

// restart replaces a node's Store. Its regions are then in transit, to it or to any other.
func (w *world) restart(n *node, knowsTimestamps bool) {
	for _, r := range w.regions {
		if r.owner == n {
			w.recoverRegion(r, knowsTimestamps)
		}
	}
	n.store.Close()
	n.store, n.lost, n.taken, n.confirmed, n.paused = storefeed.New(n.id, n), nil, 0, false, false
}

func (n *node) confirm() {
	if !n.world.stubborn {
		n.dropLost()
	}
}

func (n *node) dropLost() {
	for _, keys := range n.lost {
		n.drop(keys)
	}
	n.lost = nil
}

// tickStep takes the next of a tick's three steps.
func (n *node) tickStep() {
	switch {
	case n.taken == 0:
		n.taken = n.world.timestamp()
	case !n.confirmed:
		n.confirm()
		n.confirmed = true
	default:
		n.store.Tick(n.taken)
		n.taken, n.confirmed = 0, false
	}
}

// tick has each of the nodes, or else every running one, promise one fresh timestamp.
func (w *world) tick(nodes ...*node) region.Timestamp {
	if len(nodes) == 0 {
		nodes = w.nodes
	}
	now := w.timestamp()
	for _, n := range nodes {
		if !n.paused {
			n.confirm()
			n.store.Tick(now)
		}
	}
	return now
}

// begin opens a transaction on those of keys that are served. It has no timestamp yet.
func (w *world) begin(keys ...int) (opened []*write) {
	w.lastTxn++
	tx := &txn{id: w.lastTxn}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if r := w.regionOf(key); r.served() {
			w.must(r.owner.store.Begin(tx.id, []byte(allKeys[key])))
			opened = append(opened, &write{txn: tx, key: key})
		}
	}
	w.writes = append(w.writes, opened...)
	return opened
}

func (w *world) stamp(wr *write) {
	if wr.commit == 0 {
		wr.commit = w.timestamp()
	}
	w.must(w.regionOf(wr.key).owner.store.Stamp(wr.id, []byte(allKeys[wr.key]), wr.commit))
}

// isNext reports whether no open write must commit to the key before this one.
func (w *world) isNext(wr *write) bool {
	return wr.commit != 0 && !slices.ContainsFunc(w.writes, func(other *write) bool {
		return other.key == wr.key && other.commit != 0 && other.commit < wr.commit
	})
}

// save makes a write durable. A negative padding makes it a delete.
func (w *world) save(wr *write, padding int) {
	wr.saved = &region.Change{Key: []byte(allKeys[wr.key]), Timestamp: wr.commit, Deleted: padding < 0}
	if padding >= 0 {
		wr.saved.Value = append(fmt.Append(nil, wr.id), make([]byte, padding)...)
	}
	owner := w.regionOf(wr.key).owner
	w.committed[wr.key] = append(w.committed[wr.key], *wr.saved)
	owner.disk[wr.key] = append(owner.disk[wr.key], *wr.saved)
}

// finish commits a write that is saved, and aborts one that is not.
func (w *world) finish(wr *write) {
	if store := w.regionOf(wr.key).owner.store; wr.saved != nil {
		w.must(store.Commit(wr.id, *wr.saved))
	} else {
		store.Abort(wr.id, []byte(allKeys[wr.key]))
	}
	w.writes = slices.DeleteFunc(w.writes, func(other *write) bool { return other == wr })
}

// open begins and stamps a write to one key.
func (w *world) open(key int) *write {
	wr := w.begin(key)[0]
	w.stamp(wr)
	return wr
}

func (w *world) commit(wr *write) region.Timestamp {
	w.save(wr, 0)
	w.finish(wr)
	return wr.commit
}

func (w *world) put(key int) region.Timestamp { return w.commit(w.open(key)) }

// History reads the disk as it changes, with no snapshot, which is the least that Storage promises.
func (n *node) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if n.failing {
		return errors.New("the disk has failed")
	}
	if after < n.world.discarded {
		return storefeed.ErrExpired
	}
	n.world.meanwhile()
	for key, name := range allKeys {
		for i := 0; keys.Contains([]byte(name)) && i < len(n.disk[key]); i++ {
			if change := n.disk[key][i]; after < change.Timestamp && change.Timestamp <= through {
				if err := yield(change); err != nil {
					return err
				}
				n.read++
				n.world.meanwhile()
			}
		}
	}
	return nil
}

func (n *node) Contents(region.Range, region.Timestamp, func(region.Change) error) error {
	return storefeed.ErrExpired
}

func sameChange(a, b *region.Change) bool {
	return a.Timestamp == b.Timestamp && a.Deleted == b.Deleted && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}
