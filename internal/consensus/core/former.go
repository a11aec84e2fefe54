package core

// FormerMembers returns the other members that the MemberFile names. It may be called at any time.
func (c *Core) FormerMembers() (members []MemberStatus) {
	record := c.memberFile.record.Load()
	for _, m := range record.Membership.Members {
		if m.ID != record.ID {
			members = append(members, MemberStatus{Member: m})
		}
	}
	return members
}
