package regiontree

// Unconfirm forgets when each region was reported, so that it is unconfirmed until its next report. It visits
// every span, and counts as a change.
func (t *Tree) Unconfirm() {
	c := &t.cursor
	for more := c.SeekLE(t.order, nil); more; more = c.Next() {
		span := t.edit(c.Slot)
		unmeasured := span.heard.unmeasured()
		span.heard = span.heard.forGap()
		span.heard.markUnmeasured(unmeasured)
	}
}

// TrustedVersion returns the highest version that the map's history accounts for.
func (t *Tree) TrustedVersion() uint64 { return t.trusted }
