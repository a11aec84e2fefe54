package storefeed

import (
	"slices"

	"quarry.example/quarry/internal/changefeed/storewire"
)

// A scan for a sum gives up past summedParts, which bounds its hold of the store's lock, or after sumTime.
const summedParts, sumTime = 64 << 10, 50 * scanTime

func (c *scan) sums() bool { return c.attaches() && c.request.Through == storewire.WithSum }

// sumUp makes the answer's parts into one for each range asked for. Unless it has read all of them, it keeps only those that it could not.
func (c *scan) sumUp() {
	a := &c.answer
	isComplete := func(part storewire.Part) bool { return part.Outcome == storewire.Complete }
	whole := make([]storewire.Part, len(c.request.Ranges))
	for i := range whole {
		whole[i] = storewire.Part{Asked: i, Keys: c.request.Ranges[i].Keys}
	}
	a.Summed = a.Covered == len(whole)
	for i := 0; i < len(a.Parts) && a.Summed; i++ {
		part := &a.Parts[i]
		w := &whole[part.Asked]
		a.Sum, a.Summed = a.Sum.Plus(storewire.SumOf(part.Keys)), isComplete(*part)
		w.Changes, w.Holds = append(w.Changes, part.Changes...), append(w.Holds, part.Holds...)
	}
	if a.Summed {
		a.Parts = whole
		return
	}
	a.Parts = slices.DeleteFunc(a.Parts, func(part storewire.Part) bool { return part.Outcome <= storewire.Partial })
	a.Parts = a.Parts[:min(len(a.Parts), fewUnread)]
	for i := range a.Parts {
		a.Parts[i].Holds = nil
	}
}

// fewUnread is how many of those are worth naming.
const fewUnread = 8
