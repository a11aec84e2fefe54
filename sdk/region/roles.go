package region

import (
	"fmt"
	"slices"
)

// Roles names the copies of a region that cannot be counted on. Most regions have none, and their Roles are nil.
//
// Every report replaces the roles that the map holds, so one without any clears them. They need no new ConfVer,
// and are ordered as sizes are, by the report's term and counter.
type Roles struct {
	// Learners are being given a copy, and do not vote. They are not among the region's Peers.
	Learners []uint64
	// Lagging are the peers and learners that the leader has not seen to be caught up, lately and in its term.
	// So a new leader names every peer that has yet to answer it.
	Lagging []uint64
}

// Empty reports whether r, which may be nil, names no store.
func (r *Roles) Empty() bool { return r == nil || len(r.Learners)+len(r.Lagging) == 0 }

// Clone returns a copy of r that shares no memory with it, or nil if it is Empty.
func (r *Roles) Clone() *Roles {
	if r.Empty() {
		return nil
	}
	return &Roles{Learners: slices.Clone(r.Learners), Lagging: slices.Clone(r.Lagging)}
}

// Learners returns the stores that are being given a copy, and do not vote.
func (r *Region) Learners() []uint64 {
	if r.Roles == nil {
		return nil
	}
	return r.Roles.Learners
}

// Lagging returns the peers and learners that are not known to be caught up.
func (r *Region) Lagging() []uint64 {
	if r.Roles == nil {
		return nil
	}
	return r.Roles.Lagging
}

// Names reports whether store is among the region's peers or its learners.
func (r *Region) Names(store uint64) bool {
	return slices.Contains(r.Peers, store) || slices.Contains(r.Learners(), store)
}

// CaughtUp reports whether store is a peer that is not lagging.
func (r *Region) CaughtUp(store uint64) bool {
	return slices.Contains(r.Peers, store) && !slices.Contains(r.Lagging(), store)
}

// Validate says why a region with this leader and these peers cannot have the roles r, if it cannot.
func (r *Roles) Validate(leader uint64, peers []uint64) error {
	if r == nil {
		return nil
	}
	if len(peers)+len(r.Learners) > MaxPeers {
		return fmt.Errorf("the peers and learners are past the limit of %d", MaxPeers)
	}
	for i, store := range r.Learners {
		if slices.Contains(peers, store) || slices.Contains(r.Learners[:i], store) {
			return fmt.Errorf("store %d is among the peers and learners twice: the peers are only those that vote", store)
		}
	}
	for i, store := range r.Lagging {
		switch {
		case store == leader:
			return fmt.Errorf("store %d leads the region, so it cannot be lagging", store)
		case slices.Contains(r.Lagging[:i], store):
			return fmt.Errorf("store %d is named as lagging twice", store)
		case !slices.Contains(peers, store) && !slices.Contains(r.Learners, store):
			return fmt.Errorf("store %d is named as lagging, and is neither a peer nor a learner", store)
		}
	}
	return nil
}
