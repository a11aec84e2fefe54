package delivery

import (
	"runtime"
	"slices"
	"sync"

	"quarry.example/quarry/internal/fairshare"
)

const (
	// coresPerPermit is how many cores there are for each subscriber that may catch up at once.
	coresPerPermit = 4
)

// permits admits the subscribers that are catching up, a few at a time, for one write each. Certificates' holders take turns, and
// each one's subscribers come in order. Go's scheduler has no priorities, so otherwise capture and live subscribers would queue
// behind them all. A permit is never held while waiting for a store or a socket.
type permits struct {
	// free has those that nobody was waiting for.
	free chan struct{}

	mu sync.Mutex
	// queues has one for each holder that is connected, and next is the first to be offered a permit.
	queues []*permitQueue
	next   int
}

// permitQueue is a holder's. Receiving from its turn, or from free, takes a permit.
type permitQueue struct {
	*permits
	claimant fairshare.Claimant
	turn     chan struct{}
	users    int
}

func newPermits() *permits {
	p := &permits{free: make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerPermit, 1))}
	for range cap(p.free) {
		p.free <- struct{}{}
	}
	return p
}

// join returns a holder's queue, which the caller must leave.
func (p *permits) join(claimant fairshare.Claimant) *permitQueue {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.queues, func(q *permitQueue) bool { return q.claimant == claimant })
	if i < 0 {
		i, p.queues = len(p.queues), append(p.queues, &permitQueue{permits: p, claimant: claimant, turn: make(chan struct{})})
	}
	p.queues[i].users++
	return p.queues[i]
}

func (q *permitQueue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.users--; q.users == 0 {
		q.queues = slices.DeleteFunc(q.queues, func(other *permitQueue) bool { return other == q })
	}
}

// passOn gives a permit to the next holder that waits for one.
func (p *permits) passOn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range p.queues {
		p.next = (p.next + 1) % len(p.queues)
		select {
		case p.queues[p.next].turn <- struct{}{}:
			return
		default:
		}
	}
	p.free <- struct{}{}
}

// permit is the one that a goroutine holds. The zero value is none.
type permit struct{ of *permits }

// end passes the permit on, if one is held, and lets whatever else is ready run first.
func (t *permit) end() {
	if t.of != nil {
		runtime.Gosched()
		t.of.passOn()
		t.of = nil
	}
}

// rotation has a connection's subscriptions that wait for a permit. Another feed server's are those of many holders, who take turns here too.
type rotation struct {
	order []fairshare.Claimant
	of    map[fairshare.Claimant][]*subscription
}

func (r *rotation) empty() bool { return len(r.order) == 0 }

func (r *rotation) add(sub *subscription) {
	if r.of == nil {
		r.of = map[fairshare.Claimant][]*subscription{}
	}
	if r.of[sub.claimant] = append(r.of[sub.claimant], sub); len(r.of[sub.claimant]) == 1 {
		r.order = append(r.order, sub.claimant)
	}
}

func (r *rotation) take() *subscription {
	claimant := r.order[0]
	queue := r.of[claimant]
	sub := dequeue(&queue)
	if r.order = r.order[1:]; len(queue) == 0 {
		delete(r.of, claimant)
	} else {
		r.of[claimant], r.order = queue, append(r.order, claimant)
	}
	return sub
}
