package poll

import (
	"container/heap"
	"time"
)

// Timer has a Loop call a function, which should not wait. Unlike Go's timers, those that are due together share a wake-up.
type Timer struct {
	loop *Loop
	fire func()
	// The loop's lock guards the rest. index is its place in the heap, counted from 1.
	at    time.Duration
	index int
}

// NewTimer returns a Timer that is not set.
func (l *Loop) NewTimer(fire func()) *Timer { return &Timer{loop: l, fire: fire} }

// Set has the function called once, after wait, in place of any call that was to come.
func (t *Timer) Set(wait time.Duration) {
	l, now := t.loop, clock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start() != nil {
		time.AfterFunc(wait, t.fire) // The process has no descriptors left, and its calls must still end.
		return
	}
	t.place(now + min(max(wait, 1), never-now))
	l.wakeBy(t.at)
}

func (t *Timer) place(at time.Duration) {
	t.at = at
	if t.index == 0 {
		heap.Push(&t.loop.timers, t)
	} else {
		heap.Fix(&t.loop.timers, t.index-1)
	}
}

// Stop undoes Set.
func (t *Timer) Stop() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	if t.index > 0 {
		heap.Remove(&t.loop.timers, t.index-1)
	}
}

// AfterSweep has the function called once at the end of the sweep under way, or within turnsPerPass turns.
// If there is no sweep, it calls it now.
func (t *Timer) AfterSweep() {
	t.loop.mu.Lock()
	sweeping := t.loop.sweeping
	if sweeping && (t.index == 0 || t.at > 0) {
		t.place(0)
	}
	t.loop.mu.Unlock()
	if !sweeping {
		t.fire()
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	t, _ := x.(*Timer)
	*h = append(*h, t)
	t.index = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.index, (*h)[last], *h = 0, nil, (*h)[:last]
	return t
}
