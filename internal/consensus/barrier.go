package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/poll"
)

// One read batch is unanswered at a time. The next begins with its answer, or after readOverlap if that is sooner.
const readOverlap = 500 * time.Microsecond

// FewAnswers take about as long to write as waking a thread does. More than those get a goroutine.
const FewAnswers = 6

// ReadBatch is one request for a read index, shared by all who were waiting when
// it began.
type ReadBatch struct {
	node   *Node
	wanted atomic.Bool
	done   chan struct{}
	index  uint64
	err    error

	mu       sync.Mutex
	finished bool
	then     []func()
}

// readBatches is a Node's.
type readBatches struct {
	next atomic.Pointer[ReadBatch]
	// due is when next may begin, since the Node was opened.
	due atomic.Int64
	// slow says that the last answer took over readOverlap. Otherwise no timer is set, since it could wake a thread.
	slow atomic.Bool
	// The Node's lock guards the rest. answers are to be called once it is released.
	last    *ReadBatch
	answers []func()
}

func (n *Node) newReadBatch() *ReadBatch { return &ReadBatch{node: n, done: make(chan struct{})} }

// Barrier returns once the application holds every entry that was committed,
// on any replica, before the call; index covers them all. It fails with ErrNotReady or
// ErrUnavailable soon after an election timeout, so ctx needs no deadline.
func (n *Node) Barrier(ctx context.Context) (index uint64, err error) {
	return n.NextReadBatch().Wait(ctx)
}

// notReady is the batch of a replica that does not serve.
var notReady = func() *ReadBatch {
	r := &ReadBatch{done: make(chan struct{})}
	r.wanted.Store(true)
	r.finish(0, ErrNotReady)
	return r
}()

// NextReadBatch is the first half of Barrier, and never blocks. Callers that get
// the same ReadBatch may share one Wait or Then.
func (n *Node) NextReadBatch() *ReadBatch {
	if n.Phase() != Serving {
		return notReady
	}
	return n.reads.next.Load()
}

// Wait is the second half of Barrier.
func (r *ReadBatch) Wait(ctx context.Context) (index uint64, err error) {
	r.want()
	select {
	case <-r.done:
		return r.index, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// Then is for a caller on a loop. All that the loop reads in this sweep can share the batch. Once Wait would not wait,
// answer is called by whoever learnt of that, and Raft's next message may be waiting for it: see FewAnswers.
func (r *ReadBatch) Then(loop *poll.Loop, answer func()) {
	r.mu.Lock()
	if r.finished {
		go answer()
	} else {
		r.then = append(r.then, answer)
	}
	r.mu.Unlock()
	loop.NewTimer(r.want).AfterSweep()
}

// want has the batch begin as soon as it may.
func (r *ReadBatch) want() {
	if r.wanted.Load() || r.wanted.Swap(true) {
		return
	}
	if n := r.node; n.readsAreDue() {
		n.prompt()
	} else if n.reads.slow.Load() {
		time.AfterFunc(time.Duration(n.reads.due.Load())-time.Since(n.opened), n.prompt)
	}
}

// prompt runs an empty event, since each ends by beginning the reads that are due.
func (n *Node) prompt() { n.notify(func() {}) }

func (n *Node) readsAreDue() bool {
	return n.reads.next.Load().wanted.Load() && int64(time.Since(n.opened)) >= n.reads.due.Load()
}

// beginReads runs in the core.
func (n *Node) beginReads() {
	r := n.reads.next.Swap(n.newReadBatch())
	n.reads.last = r
	due := time.Since(n.opened) + readOverlap
	n.reads.due.Store(int64(due))
	n.core.Read(func(index uint64, err error) {
		n.reads.slow.Store(time.Since(n.opened) > due)
		if n.reads.last == r {
			n.reads.due.Store(0)
		}
		r.finish(index, err)
	})
}

func (r *ReadBatch) finish(index uint64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index, r.err, r.finished = index, err, true
	close(r.done)
	if len(r.then) > 0 {
		r.node.reads.answers, r.then = append(r.node.reads.answers, r.then...), nil
	}
}
