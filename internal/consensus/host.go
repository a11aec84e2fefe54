package consensus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/stage"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus/core"
)

// host is the Node as the core sees it. Apart from Run and Pace, its methods
// are called with the Node's lock held.
type host Node

func (h *host) Send(m core.Message) {
	if l := h.links[m.To]; l != nil && l.enqueue(m) && !slices.Contains(h.unflushed, l) {
		h.unflushed = append(h.unflushed, l)
	}
}

var errTooSlow = errors.New("it took so long that the log which follows it is gone")

func (h *host) SendSnapshot(m *pb.Message, file string) func() {
	n, l := (*Node)(h), h.links[m.GetTo()]
	ctx, cancel := context.WithCancelCause(n.alive)
	n.tasks.Go(func() {
		err := n.sendSnapshot(ctx, l, m, file)
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		n.notify(func() { n.core.SnapshotSent(m, file, err) })
	})
	return func() { cancel(errTooSlow) }
}

func (h *host) AddPeer(m core.Member) {
	n := (*Node)(h)
	if old := n.links[m.ID]; old != nil {
		if old.address == m.Address {
			return
		}
		old.end()
	}
	ctx, end := context.WithCancel(n.alive)
	l := &link{id: m.ID, address: m.Address, end: end, wake: wake.NewSignal(), redial: wake.NewSignal()}
	n.links[m.ID] = l
	n.tasks.Go(func() { n.runLink(ctx, l) })
}

func (h *host) Run(queue core.Queue, work func() error, done func()) {
	h.queues[queue].add(job{work, done, time.Now()})
}

func (h *host) Pace(bytes int) error {
	if h.pacer.WaitN(h.alive, min(bytes, h.pacer.Burst())) != nil {
		return ErrStopped
	}
	h.files.step()
	return nil
}

// workQueue holds the jobs for one goroutine. The core bounds what it queues.
type workQueue struct {
	wake     wake.Signal
	meter    stage.Meter
	mu       sync.Mutex
	jobs     []job
	finished bool
}

type job struct {
	work   func() error
	done   func()
	queued time.Time
}

func (q *workQueue) add(j job) {
	q.mu.Lock()
	q.jobs = append(q.jobs, j)
	q.mu.Unlock()
	q.wake.Raise()
}

// finish lets the queue's goroutine end once the queue is empty.
func (q *workQueue) finish() {
	q.mu.Lock()
	q.finished = true
	q.mu.Unlock()
	q.wake.Raise()
}

// run takes the jobs in order, until the queue is finished.
func (q *workQueue) run(take func(job)) {
	var jobs []job
	for {
		clear(jobs)
		q.mu.Lock()
		jobs, q.jobs = q.jobs, jobs[:0]
		finished := q.finished
		q.mu.Unlock()
		if len(jobs) == 0 && finished {
			return
		}
		if len(jobs) == 0 {
			<-q.wake
		}
		for _, j := range jobs {
			take(j)
		}
	}
}

func (n *Node) runJob(kind core.Queue, j job) {
	if kind == core.FileQueue {
		n.files.setBusy(true)
		defer n.files.setBusy(false)
	}
	began := time.Now()
	err := j.work()
	if kind == core.LogQueue {
		n.syncs.record(began, time.Since(began))
	}
	defer func() { n.queues[kind].meter.Record(began.Sub(j.queued), time.Since(began)) }()
	switch {
	case err != nil:
		n.notify(func() { n.core.Stop(err) })
	case j.done == nil:
	case kind == core.ApplyQueue:
		n.applied.add(j)
	default:
		n.notify(j.done)
	}
}

// Stages returns the meters of the queues that writes pass through, and of the one that writes snapshots beside them.
func (n *Node) Stages() []stage.Named {
	return []stage.Named{
		{Name: "log", Meter: &n.queues[core.LogQueue].meter},
		{Name: "apply", Meter: &n.queues[core.ApplyQueue].meter},
		{Name: "snapshot", Meter: &n.queues[core.FileQueue].meter},
	}
}
