package region

import (
	"errors"
	"slices"
)

// By says how a Query finds its span.
type By uint8

const (
	// ByKey finds the region or gap that holds a key.
	ByKey By = iota
	// BeforeKey finds the region or gap before the one that holds a key.
	BeforeKey
	// ByID finds the region with an ID.
	ByID
)

// Query is one lookup. One that finds nothing is answered with the zero Span.
type Query struct {
	By  By
	Key []byte
	ID  uint64
}

// Validate says what is wrong with q, if anything is.
func (q Query) Validate() error {
	switch {
	case q.By > ByID:
		return errors.New("a lookup is by key, before a key, or by ID")
	case q.By == ByID && q.ID == 0:
		return errors.New("region ID 0 is not allowed")
	default:
		return ValidateKey(q.Key)
	}
}

// Filter narrows a scan to the spans that meet every condition set. The zero Filter keeps all.
type Filter struct {
	// Store keeps the regions that have this store among their peers.
	Store uint64
	// MinBytes keeps the regions of at least this size.
	MinBytes uint64
	// HeardBeforeMillis keeps the regions last heard from before this time, in Unix milliseconds.
	HeardBeforeMillis int64
	// Gaps keeps only gaps.
	Gaps bool
}

// Keeps reports whether s passes the filter.
func (f Filter) Keeps(s *Span) bool {
	return (!f.Gaps || s.IsGap()) &&
		(f.Store == 0 || slices.Contains(s.Peers, f.Store)) &&
		s.Bytes >= f.MinBytes &&
		(f.HeardBeforeMillis == 0 || !s.IsGap() && s.HeardMillis < f.HeardBeforeMillis)
}
