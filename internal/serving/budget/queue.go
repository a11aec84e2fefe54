package budget

import (
	"container/heap"
	"slices"
	"time"
)

const (
	// mostCredit bounds a balance either way, so a client gains or loses its precedence within about that long.
	mostCredit = time.Second
	// firstCredit is low, so that a flood of new connections goes after the clients known to be light.
	firstCredit = 100 * time.Millisecond
)

// queue is one client's place in one lane. Clients are served by start-time fair queueing, except
// that in the small lane those with credit have the first half of each round.
type queue struct {
	client *Client
	lane   *lane
	jobs   []*Job
	// stake is that of the client's party.
	stake *stake
	turn[*queue]
	// credit, as of creditAt, falls while the client has jobs waiting and rises while it has none. Work
	// done would not tell a light client from a greedy one: among ten thousand, each greedy one gets
	// less than a light one asks for.
	credit   time.Duration
	creditAt time.Time
}

func (q *queue) goesFirst() bool { return q.credit > 0 && q == &q.client.queues[small] }

// count must come just before a job is added to q.jobs, or taken out.
func (q *queue) count(job *Job, sign int, now time.Time) {
	passed := now.Sub(q.creditAt)
	if len(q.jobs) > 0 {
		passed = -passed
	}
	q.credit, q.creditAt = min(max(q.credit+passed, -mostCredit), mostCredit), now
	q.lane.jobs += sign
	q.lane.weight += sign * job.weight()
	if job.Bytes > 0 {
		q.client.grow(sign*job.Bytes, now)
	}
}

func (q *queue) push(job *Job, now time.Time) {
	q.count(job, 1, now)
	q.jobs = append(q.jobs, job)
	if len(q.jobs) == 1 {
		q.used = max(q.used, q.stake.entry)
		if q.stake.in == nil {
			q.stake.used = max(q.stake.used, q.lane.entry)
		}
	}
	if q.in == nil {
		q.place()
	}
}

func (q *queue) pop(now time.Time) *Job {
	job := q.jobs[0]
	q.count(job, -1, now)
	q.jobs[0] = nil
	if len(q.jobs) == 1 {
		q.jobs = q.jobs[:0]
	} else {
		q.jobs = q.jobs[1:]
	}
	return job
}

func (q *queue) seat() *turn[*queue] { return &q.turn }

// place puts q in its place in the lane, if it has jobs.
func (q *queue) place() {
	q.unplace()
	switch s := q.stake; {
	case len(q.jobs) == 0:
	case q.goesFirst():
		q.rank = -q.credit
		heap.Push(&q.lane.light, q)
	default:
		q.rank = max(q.used, s.virtualTime)
		heap.Push(&s.heavy, q)
		if q.lane.heavy++; s.in == nil {
			q.lane.placeStake(s)
		}
	}
}

func (q *queue) unplace() {
	from := q.in
	if from == nil {
		return
	}
	if heap.Remove(from, q.index); from == &q.lane.light {
		return
	}
	if q.lane.heavy--; len(*from) == 0 {
		q.lane.placeStake(q.stake)
	}
}

// turn is the place of a client, or of a party, among those that it takes turns with.
type turn[T seated[T]] struct {
	// used is the virtual time at which its last job ended.
	used time.Duration
	// in is the heap that it is in, or nil. rank orders that, lowest first, and index is its place.
	in    *order[T]
	rank  time.Duration
	index int
}

type seated[T seated[T]] interface{ seat() *turn[T] }

var (
	_ seated[*queue] = (*queue)(nil)
	_ seated[*stake] = (*stake)(nil)
)

// order is a heap.
type order[T seated[T]] []T

func (h order[T]) Len() int           { return len(h) }
func (h order[T]) Less(i, j int) bool { return h[i].seat().rank < h[j].seat().rank }

func (h order[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].seat().index, h[j].seat().index = i, j
}

func (h *order[T]) Push(x any) {
	next, _ := x.(T)
	next.seat().in, next.seat().index, *h = h, len(*h), append(*h, next)
}

func (h *order[T]) Pop() any {
	last := (*h)[len(*h)-1]
	last.seat().in, *h = nil, slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
