package capture

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// partBytes is about what a part of an answer takes in memory, its keys and changes apart.
const partBytes = 128

// visit is what a fetch reads from one store.
type visit struct {
	store uint64
	share *storeShare
	// request has the keys yet to be asked for.
	request storewire.Scan
	// answers are those with parts yet to be taken, oldest first, and untaken the size of those parts.
	answers []heldAnswer
	untaken int
	failure string
	// err says why no more will come.
	err error
	// unanswered says that the last scan got no answer, and refused that there was no memory to read it ahead.
	asking, unanswered, refused bool
	// partLength is the average of the last answer's parts.
	partLength int
}

type heldAnswer struct {
	*charge
	bytes int
	parts []storewire.Part
	// followed is the call's, of which the last are for parts.
	followed []bool
}

func sizeOf(part *storewire.Part) int {
	return partBytes + len(part.Keys.Start) + len(part.Keys.End) + len(part.Changes)
}

// nextPart returns nil if none has come.
func (v *visit) nextPart() *storewire.Part {
	if len(v.answers) == 0 {
		return nil
	}
	return &v.answers[0].parts[0]
}

// partFrom returns the first part that ends after key, if it has that key and was followed.
func (v *visit) partFrom(key []byte) *storewire.Part {
	for _, answer := range v.answers {
		if i := sort.Search(len(answer.parts), func(i int) bool { return answer.parts[i].Keys.EndsAfter(key) }); i < len(answer.parts) {
			part, at := &answer.parts[i], len(answer.followed)-len(answer.parts)+i
			if !answer.followed[at] || !part.Keys.Contains(key) {
				return nil
			}
			return part
		}
	}
	return nil
}

// dropPart passes the next part, and returns how much memory that has freed.
func (v *visit) dropPart() (freed int) {
	first := &v.answers[0]
	v.untaken -= sizeOf(&first.parts[0])
	if first.parts = first.parts[1:]; len(first.parts) == 0 {
		first.release()
		freed = first.bytes
		v.answers = slices.Delete(v.answers, 0, 1)
	}
	return freed
}

// receive takes in the end of a scan, and returns how much memory its answer holds.
func (v *visit) receive(c *call) (held int) {
	answer := c.answer
	if v.asking = false; c.failed == nil && len(answer.Parts) > 0 {
		held = c.length + partBytes*len(answer.Parts)
		c.charge.shrink(held)
		v.answers = append(v.answers, heldAnswer{c.charge, held, answer.Parts, c.followed})
	} else {
		c.charge.release()
	}
	if v.refused = errors.Is(c.failed, errUncharged); v.refused {
		return 0
	}
	if v.err, v.unanswered = c.failed, c.failed != nil; v.unanswered {
		return 0
	}
	for i := range answer.Parts {
		v.untaken += sizeOf(&answer.Parts[i])
	}
	v.failure, v.partLength = cmp.Or(answer.Failure, v.failure), c.length/max(len(answer.Parts), 1)
	if v.request.Ranges = v.request.Ranges[answer.Covered:]; len(v.request.Ranges) == 0 {
		v.err = errMissed
		return held
	}
	v.request.Ranges[0].Keys.Start = answer.Next
	if n := len(answer.Parts); n > 0 && answer.Parts[n-1].Outcome == storewire.Partial {
		v.resume(answer.Parts[n-1].Newest())
	}
	if answer.Full || len(answer.Parts) >= v.request.MaxParts {
		v.request.MaxBytes = min(max(v.request.MaxBytes, c.length)*fetchGrowth, storewire.MaxChangeBytes)
	}
	return held
}

// resume has the first key that is left read from after a timestamp.
func (v *visit) resume(after region.Timestamp) {
	first := &v.request.Ranges[0]
	begun := storewire.Asked{Keys: keymap.Point(first.Keys.Start), Purpose: first.Purpose, After: after}
	if first.Keys.Start = begun.Keys.End; first.Keys.EndsAfter(begun.Keys.End) {
		v.request.Ranges = slices.Insert(v.request.Ranges, 0, begun)
	} else {
		*first = begun
	}
}
