// Package region holds the values that stores, routers and the metadata service exchange:
// key ranges, regions, reports, sizes and timestamps. It does no I/O.
//
// Keys are arbitrary bytes, compared bytewise. Nothing in this package copies or changes the
// slices it is given, except the methods whose names start with Clone.
package region

import (
	"bytes"
	"cmp"
	"slices"
)

// Range is the keys from Start up to, but not including, End. An empty End is the end of the
// keyspace, so the zero Range holds every key.
type Range struct {
	Start, End []byte
}

// Contains reports whether key lies in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && r.EndsAfter(key)
}

// EndsAfter reports whether r's end lies beyond key.
func (r Range) EndsAfter(key []byte) bool {
	return len(r.End) == 0 || bytes.Compare(key, r.End) < 0
}

// Overlaps reports whether r and other share a key.
func (r Range) Overlaps(other Range) bool {
	return r.EndsAfter(other.Start) && other.EndsAfter(r.Start)
}

// Covers reports whether r has every key of inner.
func (r Range) Covers(inner Range) bool {
	return r.Contains(inner.Start) && (len(r.End) == 0 || len(inner.End) > 0 && bytes.Compare(inner.End, r.End) <= 0)
}

// Equal reports whether r and other hold the same keys.
func (r Range) Equal(other Range) bool {
	return bytes.Equal(r.Start, other.Start) && bytes.Equal(r.End, other.End)
}

// Clone returns a copy of r that shares no memory with it.
func (r Range) Clone() Range {
	return Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}
}

// Epoch dates a region's shape. Version rises with each change of range, and ConfVer with each
// change of peers. For any one key, Version only rises.
type Epoch struct {
	Version, ConfVer uint64
}

// Compare orders two epochs of one region: by Version, then by ConfVer.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Version, other.Version), cmp.Compare(e.ConfVer, other.ConfVer))
}

// Region is a range of keys, the stores that hold it, and its size.
type Region struct {
	ID    uint64
	Range Range
	Epoch Epoch
	// Leader is the store that leads the region. It is one of Peers.
	Leader uint64
	// Term rises with each new leader, and when a leader restarts.
	Term uint64
	// Peers are the stores that hold a copy and vote.
	Peers []uint64
	// Roles is nil unless the region has learners, or some store is lagging. Learners and Lagging read it.
	Roles *Roles
	// Bytes and Keys are the region's last measured size.
	Bytes, Keys uint64
}

// Clone returns a copy of r that shares no memory with it.
func (r *Region) Clone() Region {
	c := *r
	c.Range, c.Peers, c.Roles = r.Range.Clone(), slices.Clone(r.Peers), r.Roles.Clone()
	return c
}

// CompareState orders two regions that share keys, by epoch and then term. The later is the greater.
func (r *Region) CompareState(other *Region) int {
	return cmp.Or(r.Epoch.Compare(other.Epoch), cmp.Compare(r.Term, other.Term))
}

// Span is one stretch of the map: a region, or a gap that no region covers. A gap has ID 0, and
// only its Range and Epoch.Version are set. That version is the gap's floor: the version that
// last covered its keys, which a report must exceed to fill it.
type Span struct {
	Region
	// HeardMillis is when the region's newest report was saved, in Unix milliseconds, or 0 if it is Unconfirmed.
	HeardMillis int64
	// Unmeasured says that every report of the region at its version has been Unmeasured, so its size is left over
	// from other keys, or 0. Only a scan sets it, from cluster version 5.
	Unmeasured bool
}

// IsGap reports whether no region covers the span.
func (s *Span) IsGap() bool { return s.ID == 0 }

// Unconfirmed reports whether a span from a scan is a region that nobody has reported since a restore, or an earlier
// release's forced recovery. Its keys may have changed hands long ago, so lookups and watches give them as a gap.
func (s *Span) Unconfirmed() bool { return s.ID != 0 && s.HeardMillis == 0 }

// MayHide reports whether a store may hold keys of the span without the map showing that. unaccounted
// is as in the store's record. A gap with a floor is what is left of some store's region.
func (s *Span) MayHide(unaccounted bool) bool {
	return s.IsGap() && (unaccounted || s.Epoch.Version > 0) || unaccounted && s.Unconfirmed()
}

// CloneSpan returns a copy of s that shares no memory with it. Clone copies only its Region.
func (s *Span) CloneSpan() Span {
	return Span{Region: s.Clone(), HeardMillis: s.HeardMillis, Unmeasured: s.Unmeasured}
}
