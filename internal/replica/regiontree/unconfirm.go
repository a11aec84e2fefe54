package regiontree

// Unconfirm forgets when each region was reported, so that it is unconfirmed until its next report. It visits
// every span, and counts as a change.
func (t *Tree) Unconfirm() {
	c := &t.cursor
	for more := c.SeekLE(t.order, nil); more; more = c.Next() {
		span := t.edit(c.Slot)
		span.heard = span.heard.forGap()
	}
}

// TrustedVersion returns the highest version that the map's history accounts for.
func (t *Tree) TrustedVersion() uint64 { return t.trusted }
