package ledger

import (
	"runtime"
	"slices"

	"quarry.example/quarry/server/internal/sim/alarm"
)

const pageItems = 1024

// pages is a list that grows without copying. A slice of a second's notes takes tens of
// milliseconds to move, during which the stores could send nothing.
type pages[T any] struct {
	pages []*[pageItems]T
	count int
}

func (p *pages[T]) add(item T) {
	if p.count == len(p.pages)*pageItems {
		p.pages = append(p.pages, new([pageItems]T))
	}
	*p.at(p.count) = item
	p.count++
}

func (p *pages[T]) at(i int) *T { return &p.pages[i/pageItems][i%pageItems] }

// emptied returns an empty list that takes over p's memory, except for what a burst left unused.
func (p *pages[T]) emptied() pages[T] {
	kept := min(len(p.pages), 8*(p.count/pageItems+1))
	clear(p.pages[kept:])
	return pages[T]{pages: p.pages[:kept]}
}

// withRoom returns list with room for one more item.
func withRoom[T any](list []T) []T {
	if len(list) < cap(list) {
		return list
	}
	return regrown(list, 0)
}

// regrown returns a copy of list with room for half as much again, and for least in all. Go cannot interrupt the copying in
// append, so a collection that began during it would stop the whole process for up to a second.
func regrown[T any](list []T, least int) []T {
	grown := make([]T, 0, max(len(list)*3/2+pageItems, least))
	for page := range slices.Chunk(list, pageItems) {
		grown = append(grown, page...)
		runtime.Gosched()
		alarm.Yield(len(grown) - 1)
	}
	return grown
}
