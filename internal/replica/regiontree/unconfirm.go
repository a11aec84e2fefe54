package regiontree

// unconfirmSlots is the work of one Unconfirm.
const unconfirmSlots = 1 << 16

// Unconfirm forgets when the regions in some slots were reported, so that each is unconfirmed until its next report. It
// starts from slot 0, and returns where to go on, or 0 at the end. It counts as a change.
func (t *Tree) Unconfirm(from uint32) (next uint32) {
	for next = from; next < min(from+unconfirmSlots, t.records.Len()); next++ {
		if t.records.At(next).kind() == Region {
			span := t.records.Edit(next)
			unmeasured := span.heard.unmeasured()
			span.heard = span.heard.forGap()
			span.heard.markUnmeasured(unmeasured)
		}
	}
	return next % t.records.Len()
}

// unconfirmed reports whether a region has had no report since Unconfirm.
func (r *record) unconfirmed() bool { return r.heard.millis() == 0 }
