package consensus

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
)

// host is the Node as the core sees it. Apart from Run and Pace, its methods
// are called with the Node's lock held.
type host Node

func (h *host) Send(m core.Message) {
	if l := h.links[m.To]; l != nil {
		l.enqueue(m)
	}
}

var errTooSlow = errors.New("it took so long that the log which follows it is gone")

func (h *host) SendSnapshot(m *pb.Message, file string) (abandon func()) {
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

func (h *host) Meet(m core.Member) {
	if n := (*Node)(h); n.links[m.ID] == nil {
		l := &link{id: m.ID, address: m.Address, wake: newSignal(), redial: newSignal()}
		n.links[m.ID] = l
		n.tasks.Go(func() { n.runLink(l) })
	}
}

func (h *host) Run(lane core.Lane, work func() error, done func()) {
	h.lanes[lane].add(job{work, done})
}

func (h *host) Pace(bytes int) error {
	if h.pacer.WaitN(h.alive, min(bytes, h.pacer.Burst())) != nil {
		return ErrStopped
	}
	return nil
}

// lane is a queue of jobs for one goroutine. The core bounds what it queues.
type lane struct {
	wake     signal
	mu       sync.Mutex
	jobs     []job
	finished bool
}

type job struct {
	work func() error
	done func()
}

func (l *lane) add(j job) {
	l.mu.Lock()
	l.jobs = append(l.jobs, j)
	l.mu.Unlock()
	l.wake.send()
}

// finish lets the lane's goroutine end once the queue is empty.
func (l *lane) finish() {
	l.mu.Lock()
	l.finished = true
	l.mu.Unlock()
	l.wake.send()
}

func (n *Node) runLane(kind core.Lane, l *lane) {
	var jobs []job
	for {
		clear(jobs)
		l.mu.Lock()
		jobs, l.jobs = l.jobs, jobs[:0]
		finished := l.finished
		l.mu.Unlock()
		if len(jobs) == 0 && finished {
			return
		}
		if len(jobs) == 0 {
			<-l.wake
		}
		for _, j := range jobs {
			n.runJob(kind, j)
		}
	}
}

func (n *Node) runJob(kind core.Lane, j job) {
	began := time.Now()
	err := j.work()
	if kind == core.LogLane {
		n.syncs.record(began, time.Since(began))
	}
	if err != nil {
		n.notify(func() { n.core.Stop(err) })
	} else if j.done != nil {
		n.notify(j.done)
	}
}
