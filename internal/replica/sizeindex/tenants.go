package sizeindex

import (
	"bytes"
	"context"
	"slices"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// A page of tenants ends after this many of them, this many looks at the index, or this many bytes of keys and names.
const pageTenants, pageLooks, pageBytes = region.MaxBatch, 4 * region.MaxBatch, 2 << 20

// TenantPage lists tenants in key order, at one position.
type TenantPage struct {
	Tenants []placement.Usage
	// Unassigned is the bytes that lie among tenants, and count for none. It is 0 in a list of those over their quota.
	Unassigned uint64
	// Next is the key from which to ask for the rest, or nil.
	Next     []byte
	Position uint64
}

// Tenants lists the tenants that lie wholly inside the valid range r and hold anything, and the other ranges that have a quota. Its
// cost follows the number of tenants. With overQuota it lists only those, and looks at most once for each quota's worth of bytes.
func (x *Index) Tenants(ctx context.Context, r region.Range, rules []placement.Rule, overQuota bool) (TenantPage, error) {
	var l tenantLister
	position, err := x.read(ctx, progress{}, func(s *sums) {
		l = tenantLister{sums: s, keys: r, overQuota: overQuota, own: map[string]bool{}}
		l.list(rules)
	})
	l.Position = position
	return l.TenantPage, err
}

type tenantLister struct {
	*sums
	TenantPage
	keys      region.Range
	overQuota bool
	// own has the tenants that a rule of their own gives a quota, by their first keys.
	own          map[string]bool
	cursor       keytree.Cursor
	looks, bytes int
}

func (l *tenantLister) list(rules []placement.Rule) {
	var dividing, limiting []placement.Rule
	for _, rule := range rules {
		switch {
		case !rule.Range.Overlaps(l.keys):
		case len(rule.SplitAfter) > 0:
			dividing = append(dividing, rule)
		case rule.MaxBytes != 0 && l.keys.Covers(rule.Range):
			limiting = append(limiting, rule)
		}
	}
	slices.SortFunc(dividing, func(a, b placement.Rule) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	for _, wide := range dividing {
		for _, narrow := range limiting {
			if tenant, found := wide.Tenants().Of(narrow.Range.Start); found && tenant.Equal(narrow.Range) {
				l.own[string(tenant.Start)] = true
			}
		}
	}
	for i := 0; i < len(dividing) && l.Next == nil; i++ {
		if !l.overQuota || dividing[i].MaxBytes != 0 {
			l.divide(&dividing[i])
		}
	}
	for i := range limiting {
		if rule := &limiting[i]; l.Next == nil || bytes.Compare(rule.Range.Start, l.Next) < 0 {
			usage, _ := l.usage(rule.Range, rule)
			l.add(usage)
		}
	}
	slices.SortStableFunc(l.Tenants, func(a, b placement.Usage) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
}

// divide finds a rule's tenants by their bytes. One that has over n bytes after some point has the byte that lies n further on, or starts later still.
func (l *tenantLister) divide(rule *placement.Rule) {
	var stride uint64
	if l.overQuota {
		stride = rule.MaxBytes
	}
	keys, tenants := keymap.Clip(rule.Range, l.keys), rule.Tenants()
	start, end := l.edges(keys)
	for passed := start.started.Bytes; end.started.Bytes-min(passed, end.started.Bytes) > stride; {
		before := l.cursor.Select(l.order, bytesOf, passed+stride)
		through := before.Bytes + l.sizes.At(l.cursor.Slot).Bytes
		tenant, found := tenants.Of(l.cursor.Key)
		if l.looks++; l.looks > pageLooks || len(l.Tenants) >= pageTenants || l.bytes > pageBytes {
			if l.Next = bytes.Clone(l.cursor.Key); found && keys.Covers(tenant) {
				l.Next = tenant.Start
			}
			return
		}
		var assigned uint64
		if found {
			usage, reported := l.usage(tenant, rule)
			if assigned = usage.Bytes; reported > 0 && keys.Covers(tenant) && !l.own[string(tenant.Start)] {
				l.add(usage)
			}
			_, last := l.edges(tenant)
			through = max(through, last.started.Bytes)
		}
		if !l.overQuota {
			l.Unassigned += through - passed - min(assigned, through-passed)
		}
		passed = through
	}
}

func (l *tenantLister) add(usage placement.Usage) {
	if !l.overQuota || usage.OverQuota() {
		l.Tenants = append(l.Tenants, usage)
		l.bytes += len(usage.Range.Start) + len(usage.Range.End) + len(usage.Rule)
	}
}

// usage leaves out the regions that have not been measured since a split or merge, which may have the size of other keys too.
// reported counts them in.
func (l *tenantLister) usage(keys region.Range, rule *placement.Rule) (_ placement.Usage, reported uint64) {
	start, end := l.edges(keys)
	var inside keytree.Weight
	if end.ended.Regions > start.started.Regions {
		inside = end.ended.Minus(start.started)
	}
	sure := inside
	if inside.Unmeasured() > 0 {
		first, last := edgesIn(l.unsure, keys)
		sure, l.looks = inside.Minus(last.ended.Minus(first.started)), l.looks+1
	}
	touched := end.started.Minus(start.ended)
	return placement.Usage{
		Range: keys, Rule: rule.Name, Bytes: sure.Bytes, Keys: sure.Keys, Regions: sure.Regions, MaxBytes: rule.MaxBytes, Position: l.from.Position,
		Exact: touched.Gaps == 0 && touched.Bytes == sure.Bytes && touched.Keys == sure.Keys,
	}, inside.Bytes
}
