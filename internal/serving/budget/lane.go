package budget

import (
	"math"
	"runtime"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/serving/bucket"
)

// Small jobs and large ones have a lane each, so that neither waits for the other.
const small, large = 0, 1

const (
	// MostWorkers bounds the memory of answers that are being made, which can be 50 MB each.
	MostWorkers = 8
	// A job weighs jobWeight and one more for each key, and the write to each client writeWeight.
	jobWeight, writeWeight = 1, 10
	// A client's turn ends at turnWeight, and so does a round. A lane gets a worker for each workerWeight that waits.
	turnWeight, workerWeight = 256, 384
	// A lane rests once it is burst ahead of its share. A round that would put it further ahead than
	// longestDebt was descheduled.
	burst, longestDebt = time.Millisecond, 400 * time.Millisecond
	// While the cores are congested, large jobs and work outside the rounds count so many times. Small jobs on frames start no goroutine, and go on.
	congestedPrice = 8
)

// lane is the clients that have jobs of one size, and the workers that do them in rounds.
type lane struct {
	// cores is its share.
	cores float64
	// answerLimit is how many unwritten bytes, of all clients, stop the lane.
	answerLimit int

	// jobs counts those that wait, and weight adds them up.
	jobs, weight int
	workers      int
	spent        bucket.Bucket
	// clock is that of the parties' turns.
	clock
	// light holds the clients with jobs that go first. heavy counts the others, which wait in their parties' stakes.
	light  order[*queue]
	heavy  int
	stakes order[*stake]
}

func (l *lane) clients() int { return len(l.light) + l.heavy }

func (l *lane) slots() int {
	return min(int(math.Ceil(l.cores)), MostWorkers)
}

func (l *lane) rest(now time.Time) time.Duration { return l.spent.Debt(now) - burst }

func (b *Budget) hasWork(l *lane) bool {
	return l.clients() > 0 && b.stats.AnswerBytes <= l.answerLimit
}

func (l *lane) backlog() int { return l.weight + l.clients()*writeWeight }

func (b *Budget) wantsWorker(l *lane) bool {
	return l.workers < l.slots() && l.backlog() > l.workers*workerWeight && b.hasWork(l)
}

// unlock releases b.mu, and gives each lane the workers that it wants.
func (b *Budget) unlock() {
	for i := range b.lanes {
		if l := &b.lanes[i]; b.wantsWorker(l) {
			// Waking a thread takes too long to do with the lock held. The new worker starts the next.
			l.workers++
			defer func() { go b.runWorker(l) }()
		}
	}
	b.mu.Unlock()
}

func (b *Budget) runWorker(l *lane) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for r := new(round); b.hasWork(l) && l.workers <= l.slots(); {
		rest := l.rest(time.Now())
		if rest <= 0 {
			b.runRound(l, r)
		}
		if b.hasWork(l) {
			// A lone worker may have the only core, so whatever else can run goes first. Only a sleep
			// also lets the network be polled.
			alone := l.slots() == 1
			b.mu.Unlock()
			if alone {
				runtime.Gosched()
			}
			time.Sleep(rest)
			b.mu.Lock()
		}
	}
	l.workers--
}

// round is the jobs that a worker does together, and what each of their clients is charged.
type round struct {
	jobs    []*Job
	charges []charge
}

type charge struct {
	queue        *queue
	jobs, weight int
	outside      time.Duration
	// light says that it went first, which its party does not pay for.
	light bool
}

// runRound does the jobs whose turn it is. It releases the lock meanwhile.
func (b *Budget) runRound(l *lane, r *round) {
	began := time.Now()
	weight := r.take(l, began)
	congested := b.congested
	b.unlock()
	price := 1
	if congested != nil && slices.ContainsFunc(r.jobs, func(j *Job) bool { return j.Large || j.Outside > 0 }) && congested() {
		price = congestedPrice
	}
	var worked, used, total time.Duration
	if l == &b.lanes[large] {
		// One client pays for this round. Were it charged for a stall, it would get no turn until each of the others had used as much.
		used = b.cpuTimeOf(func() { r.do(b.work) })
		worked = time.Since(began)
		total = worked * time.Duration(price)
	} else {
		r.do(b.work)
		worked = time.Since(began)
		used, total = worked, worked
	}
	b.mu.Lock()

	for _, c := range r.charges {
		work := used*time.Duration(c.weight)/time.Duration(weight) + c.outside
		if c.queue.used += work; !c.light {
			l.chargeStake(c.queue.stake, c.queue.client.party.own, work)
		}
		c.queue.credit -= c.outside
		c.queue.place()
		total += time.Duration(price) * c.outside
	}
	l.spent.Charge(began, time.Duration(float64(total)/l.cores), worked+longestDebt)
}

func (r *round) do(work func([]*Job)) {
	work(r.jobs)
	jobs := r.jobs
	for i := range r.charges {
		c := &r.charges[i]
		for _, job := range jobs[:c.jobs] {
			c.outside += job.Outside
			job.Done()
		}
		jobs = jobs[c.jobs:]
	}
}

// take fills the round, and returns its weight. A client that must first read some answers is dropped
// from the lane, and put back when it has.
func (r *round) take(l *lane, now time.Time) (weight int) {
	r.jobs, r.charges = r.jobs[:0], r.charges[:0]
	for weight < turnWeight && l.clients() > 0 {
		// Light clients' turns are the dearest for each answer, so they must not take all that the others would get.
		light, from := l.heavy == 0 || len(l.light) > 0 && weight < turnWeight/2, l.light
		if !light {
			from = l.stakes[0].heavy
		}
		q, s := from[0], from[0].stake
		if q.unplace(); len(q.jobs) == 0 || q.client.backedUp() {
			continue
		}
		if !light {
			l.virtualTime, s.virtualTime = max(l.virtualTime, s.rank), max(s.virtualTime, q.used)
			s.used = max(s.used, s.rank)
		}
		q.used, q.client.moved = s.virtualTime, now
		// All that a client gets in a round shares a write, so falling behind makes its jobs cheaper.
		c := charge{queue: q, weight: writeWeight, light: light}
		for ; c.weight < turnWeight && len(q.jobs) > 0; c.jobs++ {
			job := q.pop(now)
			r.jobs, c.weight = append(r.jobs, job), c.weight+job.weight()
		}
		r.charges, weight = append(r.charges, c), weight+c.weight
	}
	for _, c := range r.charges {
		c.queue.place()
	}
	return weight
}
