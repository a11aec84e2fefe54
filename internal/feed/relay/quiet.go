package relay

import "slices"

// Quiet reports whether a server has a link to this one, and has said nothing on it for the hedge timeout.
func (m *Mesh) Quiet(address string) bool {
	return slices.ContainsFunc(m.members.Load().links, func(l *link) bool { return l.address == address && l.quiet.Load() })
}
