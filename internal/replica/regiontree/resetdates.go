package regiontree

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// maxResetDates is how many stretches of keys are told apart.
const maxResetDates = 1024

// resetDates says, from Rules7 on, at which position each key was last reset, or at worst a later one. It never forgets.
type resetDates struct {
	// stretches is in key order, and the keys before the first were never reset. It is replaced whole, so a copy can share it.
	stretches []resetDate
	latest    uint64
}

// resetDate holds as far as the next one's start. Position 0 means never.
type resetDate struct {
	start    []byte
	position uint64
}

// predatesReset reports whether r's sender had heard nothing since some of its keys were reset. A short report has the keys of
// own, the slot of its ID.
func (t *Tree) predatesReset(r *region.Report, own uint32) bool {
	return t.resets.anyAfter(r.Seen) && t.resetSince(r, own)
}

// resetSince reports whether some of r's keys have been reset after the position r.Seen.
func (t *Tree) resetSince(r *region.Report, own uint32) bool {
	if !r.Short {
		return t.resets.after(r.Seen, t.resets.above(r.Range.Start), r.Range.End)
	}
	if own == 0 || t.resets.latest == 0 {
		return false
	}
	c := &t.cursor
	c.Find(&t.order.View, t.records.At(own).leaf, own)
	next := t.resets.above(c.Key)
	if !c.Next() {
		return t.resets.after(r.Seen, next, nil)
	}
	return t.resets.after(r.Seen, next, c.Key)
}

// anyAfter reports whether a sender gives a position, and that is from before a reset of whichever keys.
func (d *resetDates) anyAfter(seen uint64) bool { return seen != 0 && seen < d.latest }

// above returns the index of the first stretch that starts after key.
func (d *resetDates) above(key []byte) int {
	return sort.Search(len(d.stretches), func(i int) bool { return bytes.Compare(d.stretches[i].start, key) > 0 })
}

// after reports whether there is a position above seen, from the stretch before next as far as the key end.
func (d *resetDates) after(seen uint64, next int, end []byte) bool {
	for _, s := range d.stretches[max(next-1, 0):] {
		if !(region.Range{End: end}).EndsAfter(s.start) {
			break
		}
		if s.position > seen {
			return true
		}
	}
	return false
}

func (d *resetDates) add(keys region.Range, position uint64) {
	var list []resetDate
	for _, s := range d.stretches {
		if bytes.Compare(s.start, keys.Start) < 0 {
			list = append(list, s)
		}
	}
	list = append(list, resetDate{bytes.Clone(keys.Start), position})
	if len(keys.End) > 0 {
		next, rest := d.above(keys.End), resetDate{start: bytes.Clone(keys.End)}
		if next > 0 {
			rest.position = d.stretches[next-1].position
		}
		list = append(append(list, rest), d.stretches[next:]...)
	}
	for len(list) > maxResetDates {
		list = joinClosest(list)
	}
	d.stretches, d.latest = list, position
}

// joinClosest gives the later position to both of the two neighbours that differ least, as the steps of a long reset do.
// That can only cost a sender a round trip.
func joinClosest(list []resetDate) []resetDate {
	distance := func(i int) uint64 {
		return max(list[i-1].position, list[i].position) - min(list[i-1].position, list[i].position)
	}
	best := 1
	for i := 2; i < len(list); i++ {
		if distance(i) < distance(best) {
			best = i
		}
	}
	list[best-1].position = max(list[best-1].position, list[best].position)
	return slices.Delete(list, best, best+1)
}

func (d *resetDates) appendTo(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(len(d.stretches)))
	for _, s := range d.stretches {
		dst = append(appendNumbers(dst, s.position, uint64(len(s.start))), s.start...)
	}
	return dst
}

func (d *resetDates) readFrom(from *decoder) error {
	var count uint64
	err := from.numbers(&count)
	for ; count > 0 && err == nil; count-- {
		var position, length uint64
		if err := from.numbers(&position, &length); err != nil {
			return err
		}
		if count > maxResetDates || length > region.MaxKeyBytes {
			return fmt.Errorf("resets claim %d stretches of keys, and a key of %d bytes", count, length)
		}
		start := make([]byte, length)
		d.stretches, d.latest = append(d.stretches, resetDate{start, position}), max(d.latest, position)
		_, err = io.ReadFull(from.source, start)
	}
	return err
}
