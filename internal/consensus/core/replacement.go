package core

import "slices"

// replace adds a learner that takes over the role of another member. promoteLearner and removeReplaced do the rest.
func (r *reconfiguration) replace(id uint64, address string, done func(error)) {
	r.begin(func(_ uint64, err error) { done(err) }, func(m Membership) (Membership, uint64, error) {
		if i := slices.IndexFunc(m.Members, func(member Member) bool { return member.Address == address }); i >= 0 {
			return m, m.Members[i].ID, nil
		}
		if err := m.CheckReplacing(id); err != nil {
			return m, 0, err
		}
		old, _ := m.Member(id)
		return m.with(Member{ID: m.NextID, Address: address, Learner: true, Joining: !old.Learner || old.Joining, Replaces: id}), m.NextID, nil
	})
}

// CheckReplacing says why no new member can take the place of id, if none can.
func (m Membership) CheckReplacing(id uint64) error {
	old, found := m.Member(id)
	_, unfinished := m.Member(old.Replaces)
	switch rival := slices.IndexFunc(m.Members, func(member Member) bool { return member.Replaces == id }); {
	case !found:
		return Refused("there is no member %d: see `quarry status`", id)
	case rival >= 0:
		return Refused("member %d, at %s, is already taking the place of member %d: if it is gone too, run `quarry member remove %[1]d`", m.Members[rival].ID, m.Members[rival].Address, id)
	case unfinished:
		return Refused("member %d had yet to take the place of member %d: run `quarry member remove %[1]d`, and replace member %[2]d", id, old.Replaces)
	case m.hasOneVoter() && (!old.Learner || old.Joining):
		return errGrowsFromOne
	case len(m.Members) >= MaxMembers:
		return Refused("a cluster has at most %d members", MaxMembers)
	}
	return nil
}

// replaced returns the member whose place m is yet to take, or 0.
func (r *reconfiguration) replaced(m Member) uint64 {
	old, _ := r.members.current.Member(m.Replaces)
	return old.ID
}

// removeReplaced ends a replacement whose new member serves in its role. A failure is tried again.
func (r *reconfiguration) removeReplaced() {
	for _, m := range r.members.current.Members {
		id := r.replaced(m)
		if id == 0 || m.Joining || r.servedIn[m.ID] != r.raft.state.Term || !r.detector.responsive(m.ID) || r.clock.now < r.nextRemoval {
			continue
		}
		r.remove(id, func(err error) {
			if err != nil {
				r.nextRemoval = r.clock.now + changeTicks
				r.logger.Warn("cannot yet remove a member that has been replaced", "replica", id, "error", err)
			}
		})
		return
	}
}
