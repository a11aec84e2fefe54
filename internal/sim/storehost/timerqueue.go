package storehost

import (
	"container/heap"
	"time"
)

// timerQueue is a priority queue of items by the time at which they are due.
type timerQueue[T any] struct{ entries entries[T] }

func (t *timerQueue[T]) add(at time.Time, item T) {
	t.entries = append(t.entries, entry[T]{at, item})
	heap.Fix(&t.entries, len(t.entries)-1)
}

func (t *timerQueue[T]) empty() bool { return len(t.entries) == 0 }

// earliest returns the first item's time, if that is before limit, and otherwise limit.
func (t *timerQueue[T]) earliest(limit time.Time) time.Time {
	if t.empty() || limit.Before(t.entries[0].at) {
		return limit
	}
	return t.entries[0].at
}

// take removes the first item, unless its time is after now.
func (t *timerQueue[T]) take(now time.Time) (item T, at time.Time, ok bool) {
	if t.empty() || t.entries[0].at.After(now) {
		return item, at, false
	}
	first := t.entries[0]
	heap.Pop(&t.entries)
	return first.item, first.at, true
}

type entry[T any] struct {
	at   time.Time
	item T
}

// entries is a heap. No entry passes through an interface value, which would allocate.
type entries[T any] []entry[T]

func (e *entries[T]) Len() int           { return len(*e) }
func (e *entries[T]) Less(i, j int) bool { return (*e)[i].at.Before((*e)[j].at) }
func (e *entries[T]) Swap(i, j int)      { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *entries[T]) Push(any)           { panic("timerQueue.add appends by itself") }

func (e *entries[T]) Pop() any {
	last := len(*e) - 1
	(*e)[last] = entry[T]{}
	*e = (*e)[:last]
	return nil
}
