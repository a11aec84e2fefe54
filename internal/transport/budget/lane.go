package budget

import (
	"container/heap"
	"time"
)

// Small reads and large ones have a lane each, so that neither waits for the other. A lane serves
// its clients by start-time fair queueing, except that in the small one those with credit go first.
const small, large = 0, 1

// clientTurns is the most turns that one client has at once in a lane. It bounds how far a client's
// answers can overshoot their limit.
const clientTurns = 8

// longestDebt is the most that a lane rests after its turns. One that costs more was descheduled, and
// paying for all of it would have the next read refused on an idle replica.
const longestDebt = 400 * time.Millisecond

// lane is a queue of clients, with a bound on its turns and a token bucket for their cost.
type lane struct {
	Share
	// answerLimit is how many unwritten bytes, of all clients, stop the lane.
	answerLimit int

	running int
	// paidUntil is when the share will have covered all that was charged.
	paidUntil time.Duration
	timer     *time.Timer
	timerSet  bool
	// virtualTime is the start tag of the latest turn.
	virtualTime time.Duration
	ready       queues
}

// queue is one client's place in one lane.
type queue struct {
	client  *Client
	waiters []chan struct{}
	// used is the virtual time at which the client's last turn ended.
	used time.Duration
	// rank orders the lane, lowest first. index is the place in its heap, or -1.
	rank  time.Duration
	index int
	// running counts its turns. Only a queue in the small lane earns credit.
	running int
	credit  credit
}

// blocked reports whether the client must finish a turn, or read an answer, before it gets another.
func (q *queue) blocked() bool { return q.running == clientTurns || q.client.backedUp() }

func (l *lane) charge(q *queue, cost, now time.Duration) {
	q.used += cost
	if l.Cores > 0 {
		l.paidUntil = min(max(l.paidUntil, now-l.Burst)+time.Duration(float64(cost)/l.Cores), now+longestDebt)
	}
}

// start begins a turn of q's.
func (l *lane) start(q *queue, now time.Duration) {
	if q.credit.balance <= 0 {
		l.virtualTime = max(l.virtualTime, q.used)
	}
	q.used, q.client.moved = l.virtualTime, now
	l.running++
	q.running++
}

// hasRoom reports whether a turn may start, as far as turns and memory go.
func (b *Budget) hasRoom(l *lane) bool {
	return l.running < l.Turns && b.stats.AnswerBytes <= l.answerLimit
}

// enqueue puts a client in its place in a lane, if it has a read waiting there.
func (b *Budget) enqueue(c *Client, which int) {
	l, q := &b.lanes[which], &c.queues[which]
	if len(q.waiters) == 0 {
		if q.index >= 0 {
			heap.Remove(&l.ready, q.index)
		}
		return
	}
	q.rank = max(q.used, l.virtualTime)
	if q.credit.balance > 0 {
		q.rank = -q.credit.balance
	}
	if q.index >= 0 {
		heap.Fix(&l.ready, q.index)
	} else {
		heap.Push(&l.ready, q)
	}
}

func (b *Budget) dispatchAll(now time.Duration) {
	b.dispatch(small, now)
	b.dispatch(large, now)
}

// dispatch grants as many turns as the lane can afford. A blocked client is dropped from the lane,
// and put back when one of its turns ends or one of its answers has been written.
func (b *Budget) dispatch(which int, now time.Duration) {
	l := &b.lanes[which]
	for len(l.ready) > 0 && b.hasRoom(l) {
		if l.paidUntil > now {
			b.dispatchLater(which, l.paidUntil-now)
			return
		}
		q := l.ready[0]
		if q.blocked() {
			heap.Pop(&l.ready)
			continue
		}
		close(q.waiters[0])
		q.waiters[0], q.waiters = nil, q.waiters[1:]
		b.stats.Waiting--
		l.start(q, now)
		b.enqueue(q.client, which)
	}
}

func (b *Budget) dispatchLater(which int, wait time.Duration) {
	l := &b.lanes[which]
	switch {
	case l.timerSet:
	case l.timer != nil:
		l.timer.Reset(wait)
	default:
		l.timer = time.AfterFunc(wait, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			l.timerSet = false
			b.dispatch(which, b.now())
		})
	}
	l.timerSet = true
}

// queues is a heap.
type queues []*queue

func (h queues) Len() int           { return len(h) }
func (h queues) Less(i, j int) bool { return h[i].rank < h[j].rank }

func (h queues) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *queues) Push(x any) {
	q, _ := x.(*queue)
	q.index, *h = len(*h), append(*h, q)
}

func (h *queues) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	q.index, (*h)[last], *h = -1, nil, (*h)[:last]
	return q
}
