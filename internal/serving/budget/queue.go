package budget

import (
	"container/heap"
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
	// party is the client's, as of when it last had no jobs.
	party party
	// used is the virtual time at which the client's last job ended.
	used time.Duration
	// credit, as of creditAt, falls while the client has jobs waiting and rises while it has none. Work
	// done would not tell a light client from a greedy one: among ten thousand, each greedy one gets
	// less than a light one asks for.
	credit   time.Duration
	creditAt time.Time
	// in is the lane's heap that it is in, or nil. rank orders that, lowest first, and index is its place.
	in    *queues
	rank  time.Duration
	index int
}

func (q *queue) goesFirst() bool { return q.credit > 0 && q == &q.client.queues[small] }

// count must come just before a job is added to q.jobs, or taken out.
func (q *queue) count(job *Job, sign int, now time.Time) {
	passed := now.Sub(q.creditAt)
	if len(q.jobs) > 0 {
		passed = -passed
	}
	q.credit, q.creditAt = min(max(q.credit+passed, -mostCredit), mostCredit), now
	if sign > 0 && len(q.jobs) == 0 {
		q.lane.parties.enter(q)
	} else if sign < 0 && len(q.jobs) == 1 {
		q.lane.parties.leave(q)
	}
	q.lane.jobs += sign
	q.lane.weight += sign * job.weight()
	if job.Bytes > 0 {
		q.client.grow(sign*job.Bytes, now)
	}
}

func (q *queue) push(job *Job, now time.Time) {
	q.count(job, 1, now)
	q.jobs = append(q.jobs, job)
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

// place puts q in its place in the lane, if it has jobs.
func (q *queue) place() {
	if q.in != nil {
		heap.Remove(q.in, q.index)
	}
	switch {
	case len(q.jobs) == 0:
	case q.goesFirst():
		q.rank = -q.credit
		heap.Push(&q.lane.light, q)
	default:
		q.rank = max(q.used, q.lane.virtualTime)
		heap.Push(&q.lane.heavy, q)
	}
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
	q.in, q.index, *h = h, len(*h), append(*h, q)
}

func (h *queues) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	q.in, (*h)[last], *h = nil, nil, (*h)[:last]
	return q
}
