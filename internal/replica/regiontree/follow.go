package regiontree

import (
	"iter"

	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Place is where a slot counts: in a leaf, and for some stores. It is zero for an unused slot.
type Place struct {
	peers  slab.List
	Leaf   keytree.Leaf
	Kind   Kind
	leader uint8
}

func (r *record) place() Place {
	p := Place{peers: r.peers, Leaf: r.leaf, Kind: r.kind(), leader: r.leader}
	switch {
	case p.Kind != Region:
	case r.unconfirmed():
		p.Kind = UnconfirmedRegion
	case r.heard.unmeasured():
		p.Kind = UnmeasuredRegion
	}
	return p
}

// Slots is above every slot.
func (s *State) Slots() uint32 { return s.records.Len() }

// Edits rises by one for each slot that an entry changes.
func (s *State) Edits() uint64 { return s.records.Edits() }

// Dirty yields the set of slots that changed between s and a later State, with the places that they had in s. However
// often one changed, it comes once.
func (s *State) Dirty(until *State) iter.Seq2[uint32, Place] {
	return func(yield func(uint32, Place) bool) {
		for slot, was := range s.records.Changed(&until.records) {
			if !yield(slot, was.place()) {
				return
			}
		}
	}
}

// Warm fetches some slots together.
func (s *State) Warm(slots []uint32) { s.records.Warm(slots) }

// Load returns a slot's place and size.
func (s *State) Load(slot uint32) (_ Place, bytes, keys uint64) {
	var r record
	s.records.Get(slot, &r)
	return r.place(), r.bytes, r.keys
}

// ThreeVoters returns the numbers of the stores of the usual place, which has three peers and no roles.
func (p *Place) ThreeVoters() (first, second, third, leader uint32, ok bool) {
	first, second, third, ok = p.peers.Trio()
	return first, second, third, p.peers.OfTrio(p.leader), ok && p.leader&withRoles == 0
}

// Voters returns how many peers a place in s has, and which of them leads.
func (s *State) Voters(p Place) (count, leader int) {
	return countVoters(p.peers), int(p.leader &^ withRoles)
}

// Voter returns the number of the store that is peer i of a place in s.
func (s *State) Voter(p Place, i int) uint64 { return s.peers.Item(p.peers, i) }

// Stores returns the ID of each store, by its number. A later State only has more.
func (s *State) Stores() []uint64 { return s.stores }
