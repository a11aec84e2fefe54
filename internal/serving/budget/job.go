package budget

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
)

var errBusy = refusal.Overloaded.Because("this replica has more reads than it has room for beside its writes")

// Job is one piece of read work.
type Job struct {
	Client *Client
	// Large says that it may take over about 100 microseconds. It then has a round to itself.
	Large bool
	// Keys is how many keys a small job looks up.
	Keys int
	// Bytes is the memory that it holds while it waits, if its Client has not grown by that already.
	Bytes int
	// Outside is what the job costs outside its round, as in gRPC's goroutines. The work may add to it.
	Outside time.Duration
	// Task is for the Budget's work function. A job without one only waits its turn, and pays.
	Task any
	// Done is called after the round, and counts as part of it. It must not wait for the network.
	Done func()
}

// weight is about how many microseconds the job takes.
func (j *Job) weight() int {
	if j.Large {
		return 2 * workerWeight
	}
	return jobWeight + j.Keys + int(j.Outside.Microseconds())
}

func (j *Job) queue() *queue {
	if j.Large {
		return &j.Client.queues[large]
	}
	return &j.Client.queues[small]
}

// Work queues jobs, which wait for as long as it takes. The caller must bound their number, and may be
// made a worker for as long as there are small jobs, which saves waking one.
func (b *Budget) Work(jobs []*Job) {
	b.mu.Lock()
	now := time.Now()
	for _, job := range jobs {
		job.queue().push(job, now)
	}
	l := &b.lanes[small]
	works := b.wantsWorker(l)
	if works {
		l.workers++
	}
	b.unlock()
	if works {
		b.runWorker(l)
	}
}

// WorkBriefly is Work for a caller that must not wait. It does one round if nobody else has jobs waiting, which saves two wake-ups.
func (b *Budget) WorkBriefly(jobs []*Job) {
	b.mu.Lock()
	defer b.unlock()
	b.pushAndRun(&b.lanes[small], jobs...)
}

func (b *Budget) pushAndRun(l *lane, jobs ...*Job) {
	first, now := l.jobs == 0, time.Now()
	for _, job := range jobs {
		job.queue().push(job, now)
	}
	if first && b.hasWork(l) && l.workers < l.slots() && l.rest(now) <= 0 {
		l.workers++
		b.runRound(l, new(round))
		l.workers--
	}
}

type paidKey struct{}

// Paid returns the context of a call that has had a turn for its first part. Its next job is never refused, or a crowd's
// calls would each be worked on, and none answered. The caller must bound the number of such calls.
func Paid(ctx context.Context) context.Context { return context.WithValue(ctx, paidKey{}, true) }

// Do sets a job's Client and Done, and waits for its round. If that has not begun by the deadline,
// unless that is zero, the job is refused as overloaded.
func (c *Client) Do(ctx context.Context, job *Job, deadline time.Time) error {
	b, done := c.budget, make(chan struct{})
	job.Client, job.Done = c, func() { close(done) }
	b.mu.Lock()
	b.pushAndRun(job.queue().lane, job)
	b.unlock()

	var late <-chan time.Time
	if !deadline.IsZero() && ctx.Value(paidKey{}) == nil {
		late = time.After(time.Until(deadline))
	}
	cause := errBusy
	select {
	case <-done:
		return nil
	case <-late:
	case <-ctx.Done():
		cause = ctx.Err()
	}
	if b.withdraw(job, ctx.Err() == nil) {
		return cause
	}
	<-done
	return nil
}

// withdraw takes a job out of its queue, unless its round has begun.
func (b *Budget) withdraw(job *Job, refused bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	q := job.queue()
	i := slices.Index(q.jobs, job)
	if i < 0 {
		return false
	}
	q.count(job, -1, time.Now())
	q.jobs = slices.Delete(q.jobs, i, i+1)
	if refused {
		b.stats.Refusals++
	}
	return true
}
