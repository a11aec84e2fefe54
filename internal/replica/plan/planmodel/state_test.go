package planmodel

import "math/bits"

const maxStores, maxKeys, maxMoves, maxClusters = 3, 2, 3, 3

// anyRelease is later than every release.
const anyRelease = maxMoves + 1

// set holds small numbers: stores, keys, moves or generations.
type set uint8

func only(i int) set         { return 1 << i }
func below(n int) set        { return 1<<n - 1 }
func (s set) has(i int) bool { return s&only(i) != 0 }

type mark struct{ registration, saves uint8 }

func (m mark) before(o mark) bool {
	return m.registration < o.registration || m.registration == o.registration && m.saves < o.saves
}

type holding uint8

const (
	absent holding = iota
	spare
	owned
	leaving
)

// claim is what a folder or a parcel has of one key. A field called a ghost is the checker's, and no rule reads it.
type claim struct {
	holding       holding
	generation    uint8 // For a spare, and for one that is leaving, that in which it was released.
	released      uint8 // When, counted in moves.
	version, term uint8
	move          uint8 // The move by which it is leaving.
	left          bool  // It is a spare that was leaving.
	doubted       bool  // It is from before claims, and the map refuses it.
	commit        uint8 // The timestamp of its last write.
	expires       bool  // It was granted after the subscriber's position.
	complete      bool  // Ghost: it has every confirmed write.
	removed       bool  // Ghost: so it had when its store was removed, or when it left.
}

type planName struct {
	cluster, generation uint8
	omits               set
}

type folder struct {
	exists bool
	mark   mark
	// It last joined the survey joined, of cluster, and is paused until that ends.
	cluster, joined uint8
	paused          bool
	plan            planName
	bound           uint8
	claims          [maxKeys]claim
	merged          bool // Both keys are one region.
	receipts        set
	old             bool // Ghost: another folder went on from it, or its store was removed.
}

type store struct {
	disk, shelf folder // The shelf has the other copy of the folder.
	running     bool
	// The process has registered in cluster, and was given registration.
	cluster, registration uint8
}

type answer struct {
	plan        planName
	claims      [maxKeys]claim
	merged, old bool
}

// record is what a cluster has of one store.
type record struct {
	registration   uint8
	mark, vacantAt mark
	vacant         bool
	untakenFrom    uint8  // It has shown no claim that was released then or later.
	answer         answer // The leader's list.
	// Its part of the plan has these keys. Ghost: standIns are kept, though they lack writes that were given up.
	outranked, granted, fromSpare, standIns set
}

// cluster is the state under one cluster ID.
type cluster struct {
	alive, closed, surveying bool
	survey                   uint8
	plan                     planName
	roster, answered         set
	records                  [maxStores]record
	last, floor              uint8 // Timestamps: the newest, and that at which it opened.
	keepsFeeds               bool
	bereft                   bool         // Since its last plan, it has been restored or has given up a store that may have had claims.
	intactFrom               uint8        // No claim that was lost by that was released then or later.
	routes                   [maxKeys]set // The map: one store, or none.
	begun, unwritten         set          // Ghosts: keys whose history a folder has begun again, and those with no write since.
}

// move has the messages of one move. They can arrive at any later time, or never, or twice.
type move struct {
	giver, taker uint8
	parcel       [maxKeys]claim
	sentIn       [maxClusters]set // The generations in which it was sent.
	receipt      bool
}

// subscriber follows key 0, and starts afresh whenever its feed expires.
type subscriber struct {
	cluster, resolved uint8
	missed            bool // Ghost: going on would hide something from it.
}

type state struct {
	stores     [maxStores]store
	clusters   [maxClusters]cluster
	moves      [maxMoves]move
	subscriber subscriber
	moved      uint8
	newest     uint8 // The cluster that was founded last.
	unborn     set   // Stores that have yet to join.
	forfeit    set   // Ghost: keys whose last write was in a folder that the operator has given up.
	// Ghosts: what the last step broke.
	lostWrite, timeBack, silentGap, needlessGrant, worseCopy bool
}

// initial has store 0 own every key.
func (sc *scenario) initial() (s state) {
	s.unborn = sc.joiners
	s.clusters[0] = cluster{alive: true, roster: below(sc.stores) &^ sc.joiners}
	for i := range sc.stores {
		s.stores[i] = store{running: !sc.joiners.has(i), disk: folder{exists: !sc.joiners.has(i)}}
	}
	first := &s.stores[0].disk
	for k := range sc.keys {
		first.claims[k] = claim{holding: owned, complete: true}
	}
	first.merged = sc.keys == 2
	if sc.returned {
		first.merged, first.claims[1].term, first.claims[1].released, s.moved = false, 2, 1, 1
	}
	if sc.upgraded {
		// The key is on its way from store 0 to store 1, and store 2 has what it once had.
		first.claims[0].holding, first.claims[0].term = leaving, 2
		s.moves[0], s.moved, s.clusters[0].bereft = move{taker: 1}, 1, true
		s.clusters[0].intactFrom = anyRelease
		s.stores[2].disk.claims[0] = claim{holding: owned, doubted: true}
	}
	return s
}

func (s *state) clusterOf(i int) *cluster { return &s.clusters[s.stores[i].cluster] }
func (s *state) recordOf(i int) *record   { return &s.clusterOf(i).records[i] }

// registered says that a store's process runs, and has not been fenced.
func (s *state) registered(i int) bool {
	return s.stores[i].running && s.clusterOf(i).alive && s.clusterOf(i).roster.has(i)
}

// active says that it can take timestamps too, and has a plan of that cluster.
func (s *state) active(i int) bool {
	st := &s.stores[i]
	return s.registered(i) && !s.clusterOf(i).closed && st.disk.cluster == st.cluster && st.disk.plan.cluster == st.cluster
}

func (s *state) serves(i, key int) bool {
	c := &s.stores[i].disk.claims[key]
	return c.holding == owned && !c.doubted && s.active(i)
}

// eachCopy visits every copy of a key, wherever it lies.
func (s *state) eachCopy(key int, visit func(*claim)) {
	for i := range s.stores {
		visit(&s.stores[i].disk.claims[key])
		visit(&s.stores[i].shelf.claims[key])
		for c := range s.clusters {
			visit(&s.clusters[c].records[i].answer.claims[key])
		}
	}
	for m := range s.moves {
		visit(&s.moves[m].parcel[key])
	}
}

// renumber keeps only the order of some numbers, so that restarts, writes and ticks need no limit.
func renumber(numbers []*uint8, spacing int) {
	used := uint64(1)
	for _, n := range numbers {
		used |= 1 << *n
	}
	for _, n := range numbers {
		*n = uint8(spacing * bits.OnesCount64(used&(1<<*n-1)))
	}
}

func (s *state) renumberMarks(i int) {
	st := &s.stores[i]
	marks := append(make([]*mark, 0, 8), &st.disk.mark, &st.shelf.mark)
	registrations := append(make([]*uint8, 0, 12), &st.registration)
	for c := range s.newest + 1 {
		r := &s.clusters[c].records[i]
		marks, registrations = append(marks, &r.mark, &r.vacantAt), append(registrations, &r.registration)
	}
	for _, m := range marks {
		registrations = append(registrations, &m.registration)
		saves := make([]*uint8, 0, 8)
		for _, other := range marks {
			if other.registration == m.registration {
				saves = append(saves, &other.saves)
			}
		}
		renumber(saves, 1)
	}
	renumber(registrations, 1)
}

// topTimestamp is above all that renumberTimestamps leaves.
const topTimestamp = 62

// renumberTimestamps leaves room for a new one between any two.
func (s *state) renumberTimestamps() {
	all := append(make([]*uint8, 0, 32), &s.subscriber.resolved)
	for i := range s.stores {
		disk, shelf := &s.stores[i].disk, &s.stores[i].shelf
		all = append(all, &disk.bound, &shelf.bound, &disk.claims[0].commit, &shelf.claims[0].commit)
	}
	for c := range s.clusters {
		all = append(all, &s.clusters[c].last, &s.clusters[c].floor)
	}
	for m := range s.moves {
		all = append(all, &s.moves[m].parcel[0].commit)
	}
	renumber(all, 2)
}
