package plan

import (
	"iter"
	"slices"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
)

// Claims yields claims in order of their first keys, and then of their stores. It is run several times, and must give the same
// each time. Each is only lent until the next, so that no survey needs them all in memory.
type Claims = iter.Seq[Held]

// Held is a claim and its store.
type Held struct {
	*Claim
	Store uint64
}

// Clone returns a copy that is not lent.
func (h Held) Clone() Held { return h.CopyTo(new(Claim)) }

// CopyTo is Clone into another claim's memory.
func (h Held) CopyTo(c *Claim) Held {
	keys, peers, swapping := c.Range, c.Peers, c.Swapping
	*c = *h.Claim
	c.Range.Start, c.Range.End = append(spoil.Slice(keys.Start), h.Range.Start...), append(spoil.Slice(keys.End), h.Range.End...)
	c.Peers, c.Swapping = append(spoil.Slice(peers), h.Peers...), append(spoil.Slice(swapping), h.Swapping...)
	return Held{c, h.Store}
}

// cloneRange makes an empty key nil.
func cloneRange(keys region.Range) region.Range {
	return region.Range{Start: append([]byte(nil), keys.Start...), End: append([]byte(nil), keys.End...)}
}

func none[T any](func(T) bool) {}

// where yields those that pass a test, which is also given each one's place among all.
func where(all Claims, test func(at int, h Held) bool) Claims {
	return func(yield func(Held) bool) {
		at := 0
		for h := range all {
			if test(at, h) && !yield(h) {
				return
			}
			at++
		}
	}
}

// marks is a set of places among some claims.
type marks []bool

func (m marks) has(at int) bool { return at < len(m) && m[at] }

func (m *marks) add(at int) {
	*m = append(*m, make(marks, max(at+1-len(*m), 0))...)
	(*m)[at] = true
}

// divide returns the claims that lack a mark, and those that have one.
func (m marks) divide(all Claims) (unmarked, marked Claims) {
	if !slices.Contains(m, true) {
		return all, none
	}
	return where(all, func(at int, _ Held) bool { return !m.has(at) }), where(all, func(at int, _ Held) bool { return m.has(at) })
}

// open is a claim that later ones may yet overlap, and what has been found out about it.
type open struct {
	Held
	at int
	// votes and doomed are for findUnable.
	votes  []uint64
	doomed bool
}

// sweep calls meet, both ways round, for each two claims that share a key, and leave for each that will meet no more.
// To bound the work, one that its own store's next overlaps meets none after that.
func sweep(all Claims, meet func(a, b *open), leave func(*open)) {
	var opened, unused []*open
	leaveIf := func(test func(*open) bool) {
		opened = slices.DeleteFunc(opened, func(o *open) bool {
			if !test(o) {
				return false
			}
			leave(o)
			unused = append(unused, o)
			return true
		})
	}
	at := 0
	for h := range all {
		leaveIf(func(o *open) bool { return !o.Range.EndsAfter(h.Range.Start) })
		if len(unused) == 0 {
			unused = append(unused, &open{Held: Held{Claim: new(Claim)}})
		}
		next := unused[len(unused)-1]
		*next, unused = open{Held: h.CopyTo(next.Claim), at: at, votes: next.votes[:0]}, unused[:len(unused)-1]
		for _, o := range opened {
			meet(next, o)
			meet(o, next)
		}
		leaveIf(func(o *open) bool { return o.Store == h.Store })
		opened, at = append(opened, next), at+1
	}
	leaveIf(func(*open) bool { return true })
}
