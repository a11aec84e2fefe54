package relay

import (
	"slices"
	"time"
)

// Quiet reports whether a server has a link to this one, and has said nothing on it for the hedge timeout, and for at least so long.
// Only the time in which this server has run counts for that.
func (m *Mesh) Quiet(address string, least time.Duration) bool {
	return slices.ContainsFunc(m.members.Load().links, func(l *link) bool {
		return l.address == address && l.quiet.Load() && m.Clock.Now()-time.Duration(l.heardAt.Load()) >= least
	})
}
