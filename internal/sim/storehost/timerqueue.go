package storehost

import "time"

// timersBegin is what a timerQueue counts from, since whole numbers compare many times faster than times.
var timersBegin = time.Now()

// timerQueue is a priority queue of items by the time at which they are due. It is a heap in which
// each entry has four children. container/heap would make several calls for each step.
type timerQueue[T any] struct{ entries []entry[T] }

type entry[T any] struct {
	at   time.Duration
	item T
}

const heapChildren = 4

func (t *timerQueue[T]) add(at time.Time, item T) {
	added, i := entry[T]{at.Sub(timersBegin), item}, len(t.entries)
	t.entries = append(t.entries, added)
	for parent := (i - 1) / heapChildren; i > 0 && t.entries[parent].at > added.at; i, parent = parent, (parent-1)/heapChildren {
		t.entries[i] = t.entries[parent]
	}
	t.entries[i] = added
}

func (t *timerQueue[T]) empty() bool { return len(t.entries) == 0 }

// earliest returns the first item's time, if that is before limit, and otherwise limit.
func (t *timerQueue[T]) earliest(limit time.Time) time.Time {
	if t.empty() || limit.Sub(timersBegin) < t.entries[0].at {
		return limit
	}
	return timersBegin.Add(t.entries[0].at)
}

// take removes the first item, unless its time is after now.
func (t *timerQueue[T]) take(now time.Time) (item T, at time.Time, ok bool) {
	if t.empty() || t.entries[0].at > now.Sub(timersBegin) {
		return item, at, false
	}
	first, last := t.entries[0], len(t.entries)-1
	i := 0
	for child := 1; child < last; child = i*heapChildren + 1 {
		least := child
		for other := child + 1; other < min(child+heapChildren, last); other++ {
			if t.entries[other].at < t.entries[least].at {
				least = other
			}
		}
		if t.entries[least].at >= t.entries[last].at {
			break
		}
		t.entries[i], i = t.entries[least], least
	}
	t.entries[i] = t.entries[last]
	t.entries[last], t.entries = entry[T]{}, t.entries[:last]
	return first.item, timersBegin.Add(first.at), true
}
