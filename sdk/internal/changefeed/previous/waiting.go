package previous

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// MostChanges is about how many fill a Question, as do mostKeyBytes of keys.
const MostChanges, mostKeyBytes = 32 << 10, 1 << 20

// ErrUnanswered is for a feed server that gave something other than answers.
var ErrUnanswered = refusal.Invalid.Because("a feed server cannot give previous values, as none of v0.7.0 or earlier can: upgrade every feed server")

// Waiting is changes of a feed that have yet to get their previous values. Each key's leave it in commit order.
// The zero value is empty.
type Waiting struct {
	// The first asked of changes are in a question, and leftOut are those that its answers have passed over.
	changes, leftOut []region.Change
	asked            int
	bytes, keyBytes  int
	// oldest is no later than any of them. keys, unless it is nil, has all of theirs.
	oldest  region.Timestamp
	keys    map[string]struct{}
	befores []region.Before
}

// Add copies changes.
func (w *Waiting) Add(changes ...region.Change) {
	size := 0
	for _, c := range changes {
		size += len(c.Key) + len(c.Value)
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
		w.add(c)
	}
}

func (w *Waiting) add(c region.Change) {
	if w.Empty() || c.Timestamp < w.oldest {
		w.oldest = c.Timestamp
	}
	w.changes, w.bytes, w.keyBytes = append(w.changes, c), w.bytes+len(c.Key)+len(c.Value), w.keyBytes+len(c.Key)
	if w.keys != nil {
		w.keys[string(c.Key)] = struct{}{}
	}
}

// Empty reports whether no change waits.
func (w *Waiting) Empty() bool { return len(w.changes)+len(w.leftOut) == 0 }

// Full reports whether it has enough for a Question, or keys and values of so many bytes.
func (w *Waiting) Full(bytes int) bool {
	return len(w.changes)+len(w.leftOut) >= MostChanges || w.keyBytes >= mostKeyBytes || w.bytes >= bytes
}

// Bytes returns the length of the keys and values, including those that the question under way has had answered.
func (w *Waiting) Bytes() int { return w.bytes }

// Before returns a timestamp that is before all that waits. It must not be Empty.
func (w *Waiting) Before() region.Timestamp { return w.oldest - 1 }

// AskOldest returns the question about the oldest change alone. It must not be Empty, and may be asking another.
func (w *Waiting) AskOldest() Question {
	c := slices.MinFunc(slices.Concat(w.changes, w.leftOut), func(a, b region.Change) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return Question(nil).with(&c)
}

func (q Question) with(c *region.Change) Question {
	return feedwire.AppendChange(q, &region.Change{Key: c.Key, Timestamp: c.Timestamp, Deleted: true})
}

// Values yields those that wait.
func (w *Waiting) Values() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, changes := range [][]region.Change{w.changes, w.leftOut} {
			for i := range changes {
				if !yield(changes[i].Value) {
					return
				}
			}
		}
	}
}

// Follow moves to earlier the changes whose keys have some waiting there. It must not be asking.
func (w *Waiting) Follow(earlier *Waiting) {
	if earlier.Empty() {
		return
	}
	if earlier.keys == nil {
		earlier.keys = map[string]struct{}{}
		for _, c := range slices.Concat(earlier.changes, earlier.leftOut) {
			earlier.keys[string(c.Key)] = struct{}{}
		}
	}
	w.changes = slices.DeleteFunc(w.changes, func(c region.Change) bool {
		_, follows := earlier.keys[string(c.Key)]
		if follows {
			earlier.Add(c)
		}
		return follows
	})
	w.recount()
}

// Ask returns the question about up to most of the changes, which are the first by key. End must come before the next.
func (w *Waiting) Ask(most int) (q Question, asked int) {
	slices.SortFunc(w.changes, Compare)
	w.changes = slices.CompactFunc(w.changes, func(a, b region.Change) bool { return Compare(a, b) == 0 })
	for w.asked = 0; w.asked < min(most, len(w.changes)); w.asked++ {
		q = q.with(&w.changes[w.asked])
	}
	return q, w.asked
}

// Answer takes the next answers, and returns their changes, which are valid until the next call and point into the answers.
// A change that they pass over is left out, and so are the later ones to its key.
func (w *Waiting) Answer(answers []region.Change) (changes []region.Change, _ error) {
	clear(w.befores)
	changes, w.befores = w.changes[:0], slices.Grow(spoil.Slice(w.befores), len(answers))
	for _, answer := range answers {
		for w.asked > 0 && Compare(w.changes[0], answer) < 0 {
			w.leftOut = append(w.leftOut, w.next())
		}
		if w.asked == 0 || Compare(w.changes[0], answer) != 0 {
			return nil, ErrUnanswered
		}
		c := w.next()
		if n := len(w.leftOut); n > 0 && bytes.Equal(w.leftOut[n-1].Key, c.Key) {
			w.leftOut = append(w.leftOut, c)
			continue
		}
		w.befores = append(w.befores, region.Before{Value: answer.Value, Existed: !answer.Deleted})
		c.Before = &w.befores[len(w.befores)-1]
		changes = append(changes, c)
	}
	return slices.Clip(changes), nil
}

func (w *Waiting) next() (c region.Change) {
	c, w.changes, w.asked = w.changes[0], w.changes[1:], w.asked-1
	return c
}

// Answered reports whether the answers have come to the end of the question.
func (w *Waiting) Answered() bool { return w.asked == 0 }

// End ends a question, and returns how many changes it left out. Those are added to rest, which may be w.
// If it ran to its end, they include all that it has not answered.
func (w *Waiting) End(ranOut bool, rest *Waiting) (leftOut int) {
	for ranOut && w.asked > 0 {
		w.leftOut = append(w.leftOut, w.next())
	}
	left := w.leftOut
	w.leftOut = nil
	w.recount()
	// Each is copied by itself, or one would keep a whole batch in memory.
	for _, c := range left {
		rest.Add(c)
	}
	return len(left)
}

// recount forgets the changes that have gone.
func (w *Waiting) recount() {
	changes := w.changes
	*w = Waiting{}
	for _, c := range changes {
		w.add(c)
	}
}
