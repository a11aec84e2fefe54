package regiontree

import (
	"hash/fnv"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// maxRevoked is how many revocations are kept, of the latest.
const maxRevoked = 1 << 16

// revocation stands for the last report of a region that a Reset took, from Rules7 on. If that was wrong, only late copies of it
// can follow. If it was right, its owner goes on to a higher counter, term or epoch.
type revocation struct {
	id, fingerprint, counter uint64
}

// revocations is a queue that can be searched by ID. Nothing in list is overwritten, so a copy can share it.
type revocations struct {
	list []revocation
	byID map[uint64][]revocation
}

func (q *revocations) add(r revocation) {
	if q.byID == nil {
		q.byID = map[uint64][]revocation{}
	}
	q.list, q.byID[r.id] = append(q.list, r), append(q.byID[r.id], r)
	if oldest := q.list[0]; len(q.list) > maxRevoked {
		q.list, q.byID[oldest.id] = q.list[1:], q.byID[oldest.id][1:]
		if len(q.byID[oldest.id]) == 0 {
			delete(q.byID, oldest.id)
		}
	}
}

// fingerprint covers all of a region that routes a request.
func fingerprint(r *region.Region) uint64 {
	numbers := appendNumbers(nil, r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Leader, uint64(len(r.Range.Start)), uint64(len(r.Range.End)))
	hash := fnv.New64a()
	hash.Write(appendNumbers(slices.Concat(numbers, r.Range.Start, r.Range.End), slices.Sorted(slices.Values(r.Peers))...))
	return hash.Sum64()
}

// isRevoked reports whether r says nothing newer than a report that a Reset took. own is the slot of its ID, which a short report must have.
func (t *Tree) isRevoked(r *region.Report, own uint32) bool {
	taken := t.revoked.byID[r.ID]
	if len(taken) == 0 {
		return false
	}
	full := r.Region
	if r.Short {
		held := t.spanAt(own)
		full.Range, full.Peers = held.Range, held.Peers
	}
	sum := fingerprint(&full)
	return slices.ContainsFunc(taken, func(v revocation) bool { return v.fingerprint == sum && r.Counter <= v.counter })
}

// precedesRevoked reports whether r is an earlier version of a region that a Reset took, with no higher counter. That has no amnesty.
func (t *Tree) precedesRevoked(r *region.Report) bool {
	taken := t.revoked.byID[r.ID]
	return len(taken) > 0 && r.Counter <= taken[len(taken)-1].counter && r.Epoch.Version < t.tombstones.exactVersion(r.ID)
}

// resetExcuses reports whether a Reset lets r into the keys of t.overlap despite its tombstone.
func (t *Tree) resetExcuses(r *region.Report) bool {
	if t.precedesRevoked(r) && !t.insists(r) && !t.outlasts(r) {
		return t.isUnsettled(r.Range)
	}
	return t.overlapWasReset() || t.tombstones.hasAmnesty(r)
}

// noteRefusal follows each verdict of Outdated.
func (t *Tree) noteRefusal(r *region.Report) {
	if len(t.revoked.byID[r.ID]) > 0 && t.refused[r.ID] == 0 {
		t.refused.add(r.ID, t.position)
	}
}

// abandonedMillis is three rounds of heartbeats.
const abandonedMillis = 30_000

// insists reports whether a revoked report must be an owner's after all. Retries end with an answer, and heartbeats go on.
func (t *Tree) insists(r *region.Report) bool {
	if r.Seen|r.Counter == 0 {
		return t.outlasts(r)
	}
	refused := t.refused[r.ID]
	return refused != 0 && r.Seen >= refused
}

// outlasts reports whether r gives no position, and comes when nobody reports the regions that it would replace. Such a sender has
// no other way to show that it is an owner, if it has no counter or the one to beat is of another version.
func (t *Tree) outlasts(r *region.Report) bool {
	own := t.slotOf(r.ID)
	silent := func(span *record) bool { return t.now-span.heard.millis() >= abandonedMillis }
	return r.Seen == 0 && (own == 0 || silent(t.records.At(own))) && (r.Short || t.allRegions(r.Range, silent))
}

// isUnsettled reports whether no owner has come back to the keys of t.overlap since they were reset.
func (t *Tree) isUnsettled(keys region.Range) bool {
	return t.overlapWasReset() && t.allRegions(keys, func(span *record) bool { return span.heard.wasReset() })
}

// allRegions reports whether those that touch keys all pass a test. It is false if they are among more than resetSpans spans.
func (t *Tree) allRegions(keys region.Range, test func(*record) bool) bool {
	var c keytree.Cursor
	c.SeekLE(&t.order.View, keys.Start)
	for range resetSpans {
		if span := t.records.At(c.Slot); span.kind() == Region && !test(span) {
			return false
		}
		if !c.Next() || !keys.EndsAfter(c.Key) {
			return true
		}
	}
	return false
}

func (q *revocations) appendTo(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(len(q.list)))
	for _, r := range q.list {
		dst = appendNumbers(dst, r.id, r.fingerprint, r.counter)
	}
	return dst
}

func (q *revocations) readFrom(d *decoder) error {
	var count uint64
	err := d.numbers(&count)
	for ; count > 0 && err == nil; count-- {
		var r revocation
		err = d.numbers(&r.id, &r.fingerprint, &r.counter)
		q.add(r)
	}
	return err
}
