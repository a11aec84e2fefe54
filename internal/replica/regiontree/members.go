package regiontree

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Roles take no room in a record. A region that has any sets one bit beside its leader's place, and its list goes on
// past the peers: the learners and those that are lagging, each sorted, and one number that counts both.
const (
	withRoles = 1 << 7
	// maxList is the length of a list in which every store but the leader is lagging.
	maxList = 2 * region.MaxPeers
)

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
	for i, number := range list[:len(list)-int(bit(r.hasRoles()))] {
		list[i] = ids[number]
	}
	if !r.hasRoles() {
		return list, nil
	}
	counts := list[len(list)-1]
	list, m.roles.Lagging = cutLast(list[:len(list)-1], counts%maxList)
	list, m.roles.Learners = cutLast(list, counts/maxList)
	return list, &m.roles
}

func cutLast(list []uint64, count uint64) (rest, last []uint64) {
	if count == 0 {
		return list, nil
	}
	at := len(list) - int(count)
	return list[:at:at], slices.Clip(list[at:])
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
	var space [maxList]uint64
	r.leader = uint8(slices.Index(peers, leader))
	list := append(space[:0], peers...)
	if !roles.Empty() {
		r.leader |= withRoles
		for _, stores := range [...][]uint64{roles.Learners, roles.Lagging} {
			list = append(list, stores...)
			slices.Sort(list[len(list)-len(stores):])
		}
	}
	for i, id := range list {
		list[i] = t.stores.number(id)
	}
	if r.hasRoles() {
		list = append(list, uint64(len(roles.Learners)*maxList+len(roles.Lagging)))
	}
	t.peers.RetireList(r.peers)
	r.peers = t.peers.PutList(list)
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
