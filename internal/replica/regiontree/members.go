package regiontree

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Roles take no room in a record. A region that has any sets one bit beside its leader's place, and its list goes on past the peers
// with the learners, sorted. The list's note has a bit for each place whose store is lagging, and above those counts the learners.
// So no list takes over 32 bytes, which mostHoldings counts on.
const (
	withRoles     = 1 << 7
	learnersShift = region.MaxPeers
	// maxList is how many stores a region names if all but the leader are lagging.
	maxList = 2 * region.MaxPeers
)

func countVoters(list slab.List) int { return list.Len() - int(list.Note()>>learnersShift) }

func (r *record) hasRoles() bool { return r.leader&withRoles != 0 }

func (r *record) leaderPlace() uint8 { return r.leader &^ withRoles }

// members is room for one region's list, taken apart.
type members struct {
	list  [maxList]uint64
	roles region.Roles
}

// of returns a region's peers, and its roles or nil. They are valid until the next call.
func (m *members) of(r *record, lists *slab.Blocks, ids []uint64) (peers []uint64, _ *region.Roles) {
	list := lists.AppendList(m.list[:0], r.peers)
	for i, number := range list {
		list[i] = ids[number]
	}
	if !r.hasRoles() {
		return list, nil
	}
	voters, named := countVoters(r.peers), len(list)
	for i, store := range list {
		if r.peers.Note()>>i&1 != 0 {
			list = append(list, store)
		}
	}
	slices.Sort(list[named:])
	m.roles.Learners, m.roles.Lagging = clipOrNil(list[voters:named]), clipOrNil(list[named:])
	return slices.Clip(list[:voters]), &m.roles
}

func clipOrNil(list []uint64) []uint64 {
	if len(list) == 0 {
		return nil
	}
	return slices.Clip(list)
}

// peersOf returns a region's peers, which are valid until the next use of t.members.
func (t *Tree) peersOf(r *record) []uint64 {
	peers, _ := t.members.of(r, &t.peers.Blocks, t.stores.ids)
	return peers
}

func (t *Tree) leaderOf(r *record) uint64 { return t.stores.ids[t.leaderNumber(r)] }

func (t *Tree) leaderNumber(r *record) storeNumber {
	return t.peers.Item(r.peers, int(r.leaderPlace()))
}

// seat gives a region its peers, leader and roles.
func (t *Tree) seat(r *record, peers []uint64, leader uint64, roles *region.Roles) {
	var space [region.MaxPeers]uint64
	var note uint32
	r.leader = uint8(slices.Index(peers, leader))
	list := append(space[:0], peers...)
	if !roles.Empty() {
		r.leader |= withRoles
		list, note = append(list, roles.Learners...), uint32(len(roles.Learners))<<learnersShift
		slices.Sort(list[len(peers):])
		for _, store := range roles.Lagging {
			note |= 1 << slices.Index(list, store)
		}
	}
	for i, id := range list {
		list[i] = t.stores.number(id)
	}
	t.peers.RetireList(r.peers)
	r.peers = t.peers.PutList(list, note)
}

// sameRoles reports whether held has the roles that r names, in any order. For a plain heartbeat it reads no list.
func (t *Tree) sameRoles(r *region.Report, held *record) bool {
	if !held.hasRoles() {
		return r.Roles.Empty()
	}
	_, roles := t.members.of(held, &t.peers.Blocks, t.stores.ids)
	return sameStores(roles.Learners, r.Learners()) && sameStores(roles.Lagging, r.Lagging())
}

// sameStores compares two lists without repeats, in any order.
func sameStores(a, b []uint64) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(store uint64) bool { return !slices.Contains(b, store) })
}
