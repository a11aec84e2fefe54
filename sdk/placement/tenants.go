package placement

import (
	"bytes"
	"errors"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

const (
	// One split makes regions for at most tenantsPerSplit tenants, whose borders have about bytesPerSplit. Larger ones would delay heartbeats.
	tenantsPerSplit, bytesPerSplit = 256, 32 << 10
	// A search for tenants ends after so many bytes of their borders.
	bytesPerSearch = 4 << 20
)

// Tenants says how keys name their tenants. A tenant has all the keys that start with Prefix, and are the same up to and
// including the first Separator after that. Without a Separator there are none.
type Tenants struct{ Prefix, Separator []byte }

// Of returns all the keys of a key's tenant, if it has one.
func (t Tenants) Of(key []byte) (keys region.Range, found bool) {
	rest, inside := bytes.CutPrefix(key, t.Prefix)
	at := bytes.Index(rest, t.Separator)
	if !inside || at < 0 || len(t.Separator) == 0 {
		return region.Range{}, false
	}
	return keymap.Prefix(bytes.Clone(key[:len(t.Prefix)+at+len(t.Separator)])), true
}

// OneHas reports whether all these keys are one tenant's.
func (t Tenants) OneHas(keys region.Range) bool {
	tenant, found := t.Of(keys.Start)
	return found && tenant.Covers(keys)
}

// Walk yields a store's keys in a range, in order. It stops at yield's first error, and returns that.
type Walk func(keys region.Range, yield func(key []byte) error) error

// Borders returns the keys at which to split a range, so that the tenants who have keys in it get regions of their own.
// If they are too many for one split, it picks some at even distances, and leaves the others to splits of the pieces.
func (t Tenants) Borders(keys region.Range, walk Walk) (borders [][]byte, _ error) {
	tenants, size, err := t.search(keys, walk)
	if err != nil {
		return nil, err
	}
	last, stride := keys.Start, 1+max((len(tenants)-1)/tenantsPerSplit, size/bytesPerSplit)
	for i := min(stride, len(tenants)) / 2; i < len(tenants); i += stride {
		for _, border := range [][]byte{tenants[i].Start, tenants[i].End} {
			if bytes.Compare(border, last) > 0 && keys.EndsAfter(border) {
				borders, last = append(borders, border), border
			}
		}
	}
	return borders, nil
}

// search reads only the first key of each tenant. size is that of the tenants' borders.
func (t Tenants) search(keys region.Range, walk Walk) (tenants []region.Range, size int, _ error) {
	errFound := errors.New("a tenant is found")
	for size < bytesPerSearch {
		var tenant region.Range
		err := walk(keys, func(key []byte) error {
			var found bool
			if tenant, found = t.Of(key); found {
				return errFound
			}
			return nil
		})
		if !errors.Is(err, errFound) {
			return tenants, size, err
		}
		tenants, size = append(tenants, tenant), size+len(tenant.Start)+len(tenant.End)
		if len(tenant.End) == 0 || !keys.EndsAfter(tenant.End) {
			break
		}
		keys.Start = tenant.End
	}
	return tenants, size, nil
}

// Usage is what one tenant holds, or the range of a rule that has a quota and no tenants.
type Usage struct {
	Range region.Range
	// Rule names the rule that makes it a tenant, or gives it its own quota.
	Rule string
	// Position is the log position of its figures.
	Position uint64
	// Bytes, Keys and Regions count the regions that lie wholly inside it, and have been measured since their last split or merge.
	Bytes, Keys, Regions uint64
	// Exact says that no other region can have any of its data. Otherwise it holds at least Bytes.
	Exact bool
	// MaxBytes is its quota, or 0.
	MaxBytes uint64
}

// OverQuota reports whether it is certain to hold more than its quota.
func (u *Usage) OverQuota() bool { return u.MaxBytes != 0 && u.Bytes > u.MaxBytes }

// Shares reports whether a region that starts among the rule's tenants has keys, and is not one tenant's.
func (r *Rule) Shares(held *region.Region) bool {
	return len(r.SplitAfter) > 0 && (held.Keys > 0 || held.Bytes > 0) && !r.Tenants().OneHas(held.Range)
}
