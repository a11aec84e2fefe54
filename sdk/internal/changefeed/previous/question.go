// Package previous gives a feed's changes the values that they replaced.
//
// Stores send no previous values, and no log keeps any. A subscriber that wants them puts each batch of its feed to the feed servers
// as a Question. They read the answers from the stores' history, and send them as they would a range's contents.
// An answer has the key and timestamp of the change that was asked about, and the value that the key had just before, or Deleted for none.
// A server that does not know of questions sends real contents, whose timestamps are too early to pass for answers.
package previous

import (
	"bytes"
	"cmp"
	"errors"
	"iter"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// Question is a run of encoded changes without their values, in the order of Compare. It is nil only for a feed that asks none.
type Question []byte

// Compare orders changes by key, and each key's by timestamp.
func Compare(a, b region.Change) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp))
}

// All yields each change, and where it begins. It stops at one that is malformed.
func (q Question) All() iter.Seq2[int, region.Change] {
	return func(yield func(int, region.Change) bool) {
		var c region.Change
		for at := 0; at < len(q); {
			size := feedwire.ReadChange(q[at:], &c)
			if size == 0 || !yield(at, c) {
				return
			}
			at += size
		}
	}
}

// Check refuses anything but changes to keys that are later than after, in order.
func (q Question) Check(keys region.Range, after region.Timestamp) error {
	var last, c region.Change
	for rest := q; len(rest) > 0; last = c {
		size := feedwire.ReadChange(rest, &c)
		if size == 0 || !keys.Contains(c.Key) || c.Timestamp <= after || Compare(last, c) >= 0 {
			return errors.New("previous values are given for changes to the range that are later than after, in order of key and timestamp")
		}
		rest = rest[size:]
	}
	return nil
}

// Past returns the changes that follow one.
func (q Question) Past(last region.Change) Question {
	for at, c := range q.All() {
		if Compare(c, last) > 0 {
			return q[at:]
		}
	}
	return q[len(q):]
}

// Within returns the changes to keys.
func (q Question) Within(keys region.Range) Question {
	if q = q.Past(region.Change{Key: keys.Start}); len(keys.End) == 0 {
		return q
	}
	return q[:len(q)-len(q.Past(region.Change{Key: keys.End}))]
}

// Touches reports whether any change is to keys.
func (q Question) Touches(keys region.Range) bool {
	var first region.Change
	return feedwire.ReadChange(q.Past(region.Change{Key: keys.Start}), &first) > 0 && keys.Contains(first.Key)
}

// Rest returns all but the first n changes.
func (q Question) Rest(n int) Question {
	for ; n > 0; n-- {
		q = q[feedwire.ChangeBytes(q):]
	}
	return q
}

// Answered returns what is left after a run of answers, whose last may be cut short after its key.
func (q Question) Answered(run []byte) Question {
	for size := feedwire.ChangeBytes(run); size > 0 && size < len(run); size = feedwire.ChangeBytes(run) {
		run = run[size:]
	}
	key, _ := feedwire.LastKey(run)
	return q.Past(region.Change{Key: key, Timestamp: feedwire.TimestampOf(run)})
}

// Newest returns the latest timestamp, or 0.
func (q Question) Newest() (newest region.Timestamp) {
	for _, c := range q.All() {
		newest = max(newest, c.Timestamp)
	}
	return newest
}
