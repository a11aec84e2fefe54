package security

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Every handshake carries the prefixes, so they are bounded.
const mostPrefixes, longestPrefix = 64, 256

// Limits are the keys that a tenant's certificate is for: its own keys. The nil Limits have every key,
// and their methods change and refuse nothing.
//
// A request may name only own keys. An answer has only own keys, and the ends of their ranges.
type Limits struct {
	// prefixes rise, and none starts with another. ranges are their keys, joined where they touch.
	prefixes [][]byte
	ranges   []region.Range
}

// NewLimits returns the limits to the keys that start with any of prefixes, or nil if there are none.
func NewLimits(prefixes ...[]byte) (*Limits, error) {
	if len(prefixes) == 0 {
		return nil, nil //nolint:nilnil // The nil Limits are valid.
	} else if len(prefixes) > mostPrefixes {
		return nil, fmt.Errorf("a certificate has at most %d prefixes, not %d", mostPrefixes, len(prefixes))
	}
	l := new(Limits)
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		switch keys, last := keymap.Prefix(bytes.Clone(prefix)), len(l.ranges)-1; {
		case len(prefix) == 0:
			return nil, errors.New("a prefix is empty, so it would allow every key")
		case len(prefix) > longestPrefix:
			return nil, fmt.Errorf("a prefix has at most %d bytes, not %d", longestPrefix, len(prefix))
		case last >= 0 && l.ranges[last].Contains(prefix):
		case last >= 0 && bytes.Equal(l.ranges[last].End, prefix):
			l.prefixes, l.ranges[last].End = append(l.prefixes, keys.Start), keys.End
		default:
			l.prefixes, l.ranges = append(l.prefixes, keys.Start), append(l.ranges, keys)
		}
	}
	return l, nil
}

// Ranges returns the own keys in order. They must not be changed.
func (l *Limits) Ranges() []region.Range {
	if l == nil {
		return []region.Range{{}}
	}
	return l.ranges
}

// String lists the prefixes.
func (l *Limits) String() string {
	var quoted []string
	for _, prefix := range l.prefixes {
		quoted = append(quoted, fmt.Sprintf("%q", prefix))
	}
	return "the keys that start with " + strings.Join(quoted, " or ")
}

// Digest tells these limits from any others. It is 0 for the nil Limits.
func (l *Limits) Digest() uint64 {
	if l == nil {
		return 0
	}
	var encoded []byte
	for _, keys := range l.ranges {
		encoded = wire.AppendRange(encoded, keys)
	}
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:])>>1 | 1
}

// deny repeats nothing of the request, which may have another tenant's key.
func (l *Limits) deny(what string) error {
	return refusal.Denied.Because("this certificate is limited to %s, and %s", l, what)
}

// from returns the first of the ranges that ends after key.
func (l *Limits) from(key []byte) (keys region.Range, found bool) {
	for _, keys := range l.ranges {
		if keys.EndsAfter(key) {
			return keys, true
		}
	}
	return keys, false
}

func (l *Limits) has(key []byte) bool {
	keys, found := l.from(key)
	return found && keys.Contains(key)
}

// shows reports whether an answer may have key. An empty one is an open end, or no key at all.
func (l *Limits) shows(key []byte) bool {
	return len(key) == 0 || l.has(key) || slices.ContainsFunc(l.ranges, func(own region.Range) bool { return bytes.Equal(own.End, key) })
}

// Holds reports whether all of keys are own keys.
func (l *Limits) Holds(keys region.Range) bool {
	if l == nil {
		return true
	}
	own, found := l.from(keys.Start)
	return found && keymap.Clip(keys, own).Equal(keys)
}

// HoldsAll is Holds for several ranges.
func (l *Limits) HoldsAll(ranges []region.Range) bool {
	return !slices.ContainsFunc(ranges, func(keys region.Range) bool { return !l.Holds(keys) })
}

// Clip cuts keys down to start at the first own key among them, and to end with the last. It reports whether there is any.
// A region can reach from one prefix to another, and stays one range, since it has one ID.
func (l *Limits) Clip(keys region.Range) (_ region.Range, found bool) {
	if l == nil {
		return keys, true
	}
	var hull region.Range
	for _, own := range l.ranges {
		if !own.Overlaps(keys) {
			continue
		} else if !found {
			hull.Start, found = own.Start, true
		}
		hull.End = own.End
	}
	if !found {
		return hull, false
	}
	return keymap.Clip(keys, hull), true
}

// FirstPiece returns the first stretch of own keys in keys, and whether there is any.
func (l *Limits) FirstPiece(keys region.Range) (_ region.Range, found bool) {
	if l == nil {
		return keys, keys.EndsAfter(keys.Start)
	}
	own, found := l.from(keys.Start)
	if !found || !own.Overlaps(keys) || !keys.EndsAfter(keys.Start) {
		return region.Range{}, false
	}
	return keymap.Clip(keys, own), true
}

// border moves a key that is not an own key forward to the next that is, or else back to the end of the last.
func (l *Limits) border(key []byte) []byte {
	if l.shows(key) {
		return key
	} else if next, found := l.from(key); found {
		return next.Start
	}
	return l.ranges[len(l.ranges)-1].End
}

// Bound puts the first own key and the end of the last in place of a request's open ends, and refuses any other end
// that is not the holder's. What lies between two prefixes is for the caller to pass over.
func (l *Limits) Bound(keys region.Range) (region.Range, error) {
	if l == nil {
		return keys, nil
	}
	if err := keys.Validate(); err != nil {
		return region.Range{}, refusal.Invalid.If(err)
	}
	bounded, found := l.Clip(keys)
	if !found || !l.shows(keys.End) || len(keys.Start) > 0 && !l.has(keys.Start) {
		return region.Range{}, l.deny("the range has others")
	}
	return bounded, nil
}

// Narrow is Bound for a request that takes every key of its range.
func (l *Limits) Narrow(keys region.Range) (region.Range, error) {
	bounded, err := l.Bound(keys)
	if err == nil && (!l.Holds(bounded) || len(keys.End) > 0 && !bytes.Equal(keys.End, bounded.End)) {
		return region.Range{}, l.deny("others lie between those: ask for one prefix at a time")
	}
	return bounded, err
}

// CheckQueries refuses a lookup that names any key but an own one.
func (l *Limits) CheckQueries(queries []region.Query) error {
	for i := 0; l != nil && i < len(queries); i++ {
		if queries[i].By != region.ByID && !l.has(queries[i].Key) {
			return l.deny("the lookup is for another")
		}
	}
	return nil
}
