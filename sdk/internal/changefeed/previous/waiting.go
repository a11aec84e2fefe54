package previous

import (
	"slices"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// A Question is full with about mostChanges, or mostKeyBytes of keys.
const mostChanges, mostKeyBytes = 32 << 10, 1 << 20

// ErrUnanswered is for a feed server that gave something other than answers.
var ErrUnanswered = refusal.Invalid.Because("a feed server cannot give previous values, as none of v0.7.0 or earlier can: upgrade every feed server")

// Waiting is the changes of a feed that have yet to get their previous values, and the resolved timestamp that follows them.
// The zero value is empty.
type Waiting struct {
	changes         []region.Change
	bytes, keyBytes int
	resolved        region.Timestamp
	befores         []region.Before
}

// Add copies a batch of the feed. It may be called until Ask is.
func (w *Waiting) Add(changes []region.Change, resolved region.Timestamp) {
	size := 0
	for _, c := range changes {
		size, w.keyBytes = size+len(c.Key)+len(c.Value), w.keyBytes+len(c.Key)
	}
	data := make([]byte, 0, size)
	keep := func(lent []byte) []byte {
		data = append(data, lent...)
		return slices.Clip(data[len(data)-len(lent):])
	}
	for _, c := range changes {
		if c.Key = keep(c.Key); !c.Deleted {
			c.Value = keep(c.Value)
		}
		w.changes = append(w.changes, c)
	}
	w.bytes, w.resolved = w.bytes+size, max(w.resolved, resolved)
}

// Empty reports whether no change waits.
func (w *Waiting) Empty() bool { return len(w.changes) == 0 }

// Full reports whether it has enough for a Question, or keys and values of so many bytes.
func (w *Waiting) Full(bytes int) bool {
	return len(w.changes) >= mostChanges || w.keyBytes >= mostKeyBytes || w.bytes >= bytes
}

// Ask returns the question about what waits, and a timestamp that is before all of it. It must not be Empty.
func (w *Waiting) Ask() (q Question, after region.Timestamp) {
	slices.SortFunc(w.changes, Compare)
	w.changes = slices.CompactFunc(w.changes, func(a, b region.Change) bool { return Compare(a, b) == 0 })
	after = w.changes[0].Timestamp - 1
	for _, c := range w.changes {
		q, after = feedwire.AppendChange(q, &region.Change{Key: c.Key, Timestamp: c.Timestamp, Deleted: true}), min(after, c.Timestamp-1)
	}
	return q, after
}

// Answer takes the next answers, and returns their changes, which are valid until the next call and point into the answers.
// The last of them come with the resolved timestamp, and it may then be added to again.
func (w *Waiting) Answer(answers []region.Change) (changes []region.Change, resolved region.Timestamp, _ error) {
	clear(w.befores)
	w.befores = slices.Grow(spoil.Slice(w.befores), len(answers))
	for i, answer := range answers {
		if i == len(w.changes) || Compare(answer, w.changes[i]) != 0 {
			return nil, 0, ErrUnanswered
		}
		w.befores = append(w.befores, region.Before{Value: answer.Value, Existed: !answer.Deleted})
		w.changes[i].Before = &w.befores[i]
	}
	if changes, w.changes = slices.Clip(w.changes[:len(answers)]), w.changes[len(answers):]; w.Empty() {
		resolved, *w = w.resolved, Waiting{}
	}
	return changes, resolved, nil
}
