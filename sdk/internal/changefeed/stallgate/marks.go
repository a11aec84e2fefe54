package stallgate

import (
	"slices"
	"strings"
)

// A gate keeps up to maxMarks, and the first markBytes of each one's key.
const maxMarks, markBytes = 1024, 256

// marks say which stretches of keys seem to hang. A gate does not know the regions, so each key is taken to fare as
// the nearest before it did. They are in key order, and there are none while every read is answered.
type marks []mark

type mark struct {
	from  string
	hangs bool
}

func (m marks) search(key []byte) (from string, index int, found bool) {
	from = string(key)
	index, found = slices.BinarySearchFunc(m, from, func(at mark, from string) int { return strings.Compare(at.from, from) })
	return from, index, found
}

func (m marks) hangs(key []byte) bool {
	if len(m) == 0 {
		return false
	}
	_, i, found := m.search(key)
	return found && m[i].hangs || !found && i > 0 && m[i-1].hangs
}

// with returns them after a read from a key.
func (m marks) with(key []byte, hangs bool) marks {
	if m.hangs(key) == hangs {
		return m
	}
	from, i, found := m.search(key)
	switch {
	case found:
		m[i].hangs = hangs
		return m
	case len(m) == maxMarks:
		return nil
	default:
		return slices.Insert(m, i, mark{from, hangs})
	}
}
