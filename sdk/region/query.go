package region

import (
	"errors"
	"fmt"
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
	case q.By == ByID && len(q.Key) > 0, q.By != ByID && q.ID != 0:
		return errors.New("a query has an ID only if it is ByID, and a key only if it is not")
	default:
		return ValidateKey(q.Key)
	}
}

// Filter narrows a scan to the spans that meet every condition set. The zero Filter keeps all.
type Filter struct {
	// Store keeps the regions that have this store among their peers or learners.
	Store uint64
	// MinBytes keeps the regions of at least this size.
	MinBytes uint64
	// HeardBeforeMillis keeps the regions last heard from before this time, in Unix milliseconds.
	HeardBeforeMillis int64
	// Gaps keeps only gaps.
	Gaps bool
}

// A time in Unix milliseconds lies between these, in 1973 and 5138. The present in seconds is below
// the first, and in microseconds above the second.
const earliestMillis, latestMillis = 1e11, 1e14

// Validate says what is wrong with f, if anything is.
func (f Filter) Validate() error {
	switch heard := f.HeardBeforeMillis; {
	case heard != 0 && (heard < earliestMillis || heard > latestMillis):
		return fmt.Errorf("the filter's heard-before time, %d, is not a date in Unix milliseconds", heard)
	case f.Gaps && f != Filter{Gaps: true}:
		return errors.New("a gap has no store, size or time, so a filter for gaps can have no other condition")
	default:
		return nil
	}
}

// Keeps reports whether s passes the filter.
func (f Filter) Keeps(s *Span) bool {
	return (!f.Gaps || s.IsGap()) &&
		(f.Store == 0 || s.Names(f.Store)) &&
		s.Bytes >= f.MinBytes &&
		(f.HeardBeforeMillis == 0 || !s.IsGap() && s.HeardMillis < f.HeardBeforeMillis)
}
