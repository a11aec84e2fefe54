package wire

import (
	"fmt"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// SmallLookupQueries and smallLookupBytes are the most that a small lookup holds.
const SmallLookupQueries, smallLookupBytes = 128, 16 << 10

// ReadWindow is how much of one kind of read the Go client leaves unanswered on a connection, by ReadWeight.
const ReadWindow = 64 << 10

// ReadWeight is about how much memory a read of this length takes while it waits in a replica.
func ReadWeight(length int) int { return length + 192 }

var errLargeLookup = refusal.Invalid.Because("a lookup of over %d queries or %d KiB must go straight to a replica", SmallLookupQueries, smallLookupBytes>>10)

// CheckCount refuses the body of an allocation unless it is a count, and perhaps a store's session and mark.
func CheckCount(body []byte) error {
	d := Decode(body)
	d.Uint()
	if d.More() {
		d.Uint()
	}
	if d.More() {
		d.Uint()
		d.Uint()
	}
	if d.More() {
		d.Fail()
	}
	return refusal.Invalid.If(d.Err())
}

// AppendRange appends r.
func AppendRange(buf []byte, r region.Range) []byte {
	return AppendBytes(AppendBytes(buf, r.Start), r.End)
}

// Range reads a range.
func (d *Decoder) Range() region.Range { return region.Range{Start: d.Bytes(), End: d.Bytes()} }

// AppendQuery appends one query of a lookup.
func AppendQuery(buf []byte, q region.Query) []byte { return appendQuery(buf, q, 0) }

func appendQuery(buf []byte, q region.Query, ask uint64) []byte {
	if buf = AppendUints(buf, uint64(q.By)|ask); q.By == region.ByID {
		return AppendUints(buf, q.ID)
	}
	return AppendBytes(buf, q.Key)
}

// askRolesBit is added to the kind of a lookup's first query. Servers that know no roles read only the byte below it.
const askRolesBit = 1 << 8

// AppendQueries appends a whole lookup, which asks for the regions' roles too.
func AppendQueries(buf []byte, queries []region.Query) []byte {
	ask := uint64(askRolesBit)
	for _, q := range queries {
		buf, ask = appendQuery(buf, q, ask), 0
	}
	return buf
}

// ExtrasAsked returns what a lookup wants of each span beyond the usual.
func ExtrasAsked(lookup []byte) Extras {
	if d := Decode(lookup); d.Uint()&askRolesBit != 0 {
		return WithRoles
	}
	return 0
}

// DecodeQueries appends the queries in body to queries.
func DecodeQueries(queries []region.Query, body []byte) ([]region.Query, error) {
	d := Decode(body)
	for d.More() {
		if len(queries) == region.MaxBatch {
			return nil, fmt.Errorf("the lookup is past the limit of %d queries", region.MaxBatch)
		}
		q := region.Query{By: region.By(d.Uint())}
		if q.By == region.ByID {
			q.ID = d.Uint()
		} else {
			q.Key = d.Bytes()
		}
		queries = append(queries, q)
	}
	return queries, d.Err()
}

// ValidateQueries refuses a lookup that no replica can answer.
func ValidateQueries(queries []region.Query) error {
	if len(queries) > region.MaxBatch {
		return refusal.Invalid.Because("%d queries are past the limit of %d", len(queries), region.MaxBatch)
	}
	for i, q := range queries {
		if err := q.Validate(); err != nil {
			return refusal.Invalid.Because("query %d: %v", i, err)
		}
	}
	return nil
}

// ValidateCut refuses a cut that no replica can make.
func ValidateCut(keys region.Range, parts int) error {
	if parts < 1 || parts > region.MaxParts {
		return refusal.Invalid.Because("a range is cut into 1 to %d parts, not %d", region.MaxParts, parts)
	}
	return refusal.Invalid.If(keys.Validate())
}

// SmallLookup reports whether a lookup may share a gateway's connection, and a replica's round of
// lookups, with other clients. A larger one would keep them waiting.
func SmallLookup(queries, bytes int) bool {
	return queries <= SmallLookupQueries && bytes <= smallLookupBytes
}

// DecodeSmallLookup appends the queries in body to queries, unless the lookup is invalid or not small.
func DecodeSmallLookup(queries []region.Query, body []byte) ([]region.Query, error) {
	if !SmallLookup(0, len(body)) {
		return queries, errLargeLookup
	}
	queries, err := DecodeQueries(queries, body)
	switch {
	case err != nil:
		return queries, refusal.Invalid.If(err)
	case !SmallLookup(len(queries), 0):
		return queries, errLargeLookup
	}
	return queries, ValidateQueries(queries)
}

// Extras is what an answer says of a region only if it is asked to, since other clients could not read it.
// Those that apply are added to the region's time.
type Extras uint64

// The extras.
const (
	MarkUnmeasured Extras = 1 << (48 + iota)
	WithRoles
)

// AppendSpan appends a region, a gap or the zero Span.
func AppendSpan(buf []byte, s *region.Span, extras Extras) []byte {
	buf = AppendRange(AppendUints(buf, s.ID, s.Epoch.Version), s.Range)
	if s.IsGap() {
		return buf
	}
	if !s.Unmeasured {
		extras &^= MarkUnmeasured
	}
	if s.Roles.Empty() {
		extras &^= WithRoles
	}
	buf = appendCounted(AppendUints(buf, s.Epoch.ConfVer, s.Leader, s.Term, s.Bytes, s.Keys, uint64(s.HeardMillis)|uint64(extras)), s.Peers)
	if extras&WithRoles != 0 {
		buf = appendRoles(buf, s.Roles)
	}
	return buf
}

func (d *Decoder) span(s *region.Span, l *lists) {
	*s = region.Span{}
	s.ID, s.Epoch.Version, s.Range = d.Uint(), d.Uint(), d.Range()
	if !s.IsGap() {
		s.Epoch.ConfVer, s.Leader, s.Term, s.Bytes, s.Keys = d.Uint(), d.Uint(), d.Uint(), d.Uint(), d.Uint()
		heard := Extras(d.Uint())
		s.HeardMillis, s.Unmeasured, s.Peers = int64(heard&^(MarkUnmeasured|WithRoles)), heard&MarkUnmeasured != 0, l.readStores(d)
		if heard&WithRoles != 0 {
			s.Roles = l.readRoles(d)
		}
	}
}

// SpanList holds decoded spans, and may be reused from one answer to the next.
type SpanList struct {
	Spans []region.Span
	lists lists
}

// Reset empties the list, and takes back its spans.
func (l *SpanList) Reset() {
	l.Spans = spoil.Slice(l.Spans)
	l.lists.reset()
}

// Decode replaces the list with the spans that remain in d.
func (l *SpanList) Decode(d *Decoder) error {
	l.Reset()
	for d.More() {
		l.Spans = append(l.Spans, region.Span{})
		d.span(&l.Spans[len(l.Spans)-1], &l.lists)
	}
	return d.Err()
}

// AppendSize appends the answer to a size query.
func AppendSize(buf []byte, s region.Size) []byte {
	var gaps uint64
	if s.HasGaps {
		gaps = 1
	}
	return AppendUints(buf, s.Position, s.Bytes, s.Keys, s.Regions, s.InsideBytes, gaps)
}

// DecodeSize reads the answer to a size query.
func DecodeSize(body []byte) (region.Size, error) {
	d := Decode(body)
	s := region.Size{Position: d.Uint(), Bytes: d.Uint(), Keys: d.Uint(), Regions: d.Uint(), InsideBytes: d.Uint(), HasGaps: d.Uint() != 0}
	return s, d.Err()
}
