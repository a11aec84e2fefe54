package main

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// pointerTree is the region map as one would first write it: an object for each span, a library
// B-tree by start key and a Go map by ID. It has the rules for honest reports, and leaves out the
// checks for invalid ones, the dirty set, snapshots and the forgetting of IDs.
type pointerTree struct {
	order    btree.Map[string, *region.Report]
	byID     map[uint64]*region.Report
	departed map[uint64]uint64
}

func newPointerTree() *pointerTree {
	t := &pointerTree{byID: map[uint64]*region.Report{}, departed: map[uint64]uint64{}}
	t.order.Set("", &region.Report{})
	return t
}

func (t *pointerTree) apply(reports []region.Report, verdicts []region.Verdict) {
	for i := range reports {
		verdicts[i] = t.report(&reports[i])
	}
}

func (t *pointerTree) locate(key []byte) uint64 { return t.floor(key).ID }

func (t *pointerTree) floor(key []byte) (span *region.Report) {
	t.order.Descend(string(key), func(_ string, found *region.Report) bool {
		span = found
		return false
	})
	return span
}

func (t *pointerTree) report(r *region.Report) region.Verdict {
	held := t.byID[r.ID]
	switch {
	case held != nil && r.Compare(held) < 0:
		return region.Outdated
	case r.Short && (held == nil || r.Epoch != held.Epoch):
		return region.SendInFull
	case held == nil || r.Epoch.Version > held.Epoch.Version:
		if held = t.reshape(r, held); held == nil {
			return region.Outdated
		}
	}
	if r.Epoch != held.Epoch {
		held.Epoch, held.Peers = r.Epoch, slices.Clone(r.Peers)
	}
	held.Leader, held.Term, held.Counter = r.Leader, r.Term, r.Counter
	if !r.Unmeasured {
		held.Bytes, held.Keys = r.Bytes, r.Keys
	}
	return region.Saved
}

// reshape makes room for a report's range and returns its new span, or nil if it is outdated.
func (t *pointerTree) reshape(r, own *region.Report) *region.Report {
	var covered []*region.Report
	highest := t.departed[r.ID]
	t.order.Ascend(string(t.floor(r.Range.Start).Range.Start), func(_ string, span *region.Report) bool {
		covered, highest = append(covered, span), max(highest, span.Epoch.Version)
		return len(span.Range.End) > 0 && r.Range.EndsAfter(span.Range.End)
	})
	if highest >= r.Epoch.Version {
		return nil
	}
	added := &region.Report{Region: region.Region{ID: r.ID, Range: r.Range.Clone()}}
	if own != nil {
		added.Bytes, added.Keys = own.Bytes, own.Keys
		t.vacate(own)
	}
	for _, span := range covered {
		t.vacate(span)
		t.order.Delete(string(span.Range.Start))
	}
	left, right := *covered[0], *covered[len(covered)-1]
	if bytes.Compare(left.Range.Start, r.Range.Start) < 0 {
		left.Range.End = added.Range.Start
		t.order.Set(string(left.Range.Start), &left)
	}
	if len(r.Range.End) > 0 && right.Range.EndsAfter(r.Range.End) {
		right.Range.Start = added.Range.End
		t.order.Set(string(right.Range.Start), &right)
	}
	t.order.Set(string(r.Range.Start), added)
	t.byID[r.ID] = added
	return added
}

func (t *pointerTree) vacate(span *region.Report) {
	if span.ID != 0 {
		delete(t.byID, span.ID)
		t.departed[span.ID] = span.Epoch.Version
		span.Region = region.Region{Range: span.Range, Epoch: region.Epoch{Version: span.Epoch.Version}}
	}
}
