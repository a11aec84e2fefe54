package wal

import "slices"

// Terms gives the term of every entry of a log by listing, in order, the first
// entry of each term.
type Terms []Position

// At returns the term of an entry of the log, or 0 for one before it.
func (t Terms) At(index uint64) uint64 {
	for _, first := range slices.Backward(t) {
		if first.Index <= index {
			return first.Term
		}
	}
	return 0
}

// Append makes entry the log's last.
func (t Terms) Append(entry Position) Terms {
	for len(t) > 0 && t[len(t)-1].Index >= entry.Index {
		t = t[:len(t)-1]
	}
	if len(t) > 0 && t[len(t)-1].Term == entry.Term {
		return t
	}
	return append(t, entry)
}

// From makes entry the log's first.
func (t Terms) From(entry Position) Terms {
	for len(t) > 0 && t[0].Index <= entry.Index {
		t = t[1:]
	}
	return append(Terms{entry}, t...)
}
