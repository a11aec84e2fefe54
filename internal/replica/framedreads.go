package replica

import (
	"context"
	"net"
	"sync"
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
)

// A turn ends, and its answers are written, after this many reads or bytes.
const readsPerTurn, flushBytes = 64, 16 << 10

// framedReads answers one connection's reads in order, on a goroutine of its own. The connection is
// read meanwhile, so a read never waits for the ReadIndex batch before its own, and a write
// never waits for a read.
type framedReads struct {
	*caller
	conn net.Conn
	// wake says that there are reads waiting, and taken that they have been taken.
	wake, taken chan struct{}
	stopped     chan struct{}

	mu      sync.Mutex
	waiting []framedRead
	weight  int64

	// The rest belongs to run. long, if set, holds out and then a long answer.
	id   uint32
	out  []byte
	long *[]byte
}

type framedRead struct {
	pendingRead
	id       uint32
	deadline time.Time
	// answered, if set, is closed once the request is no longer needed.
	answered chan struct{}
}

func startFramedReads(ctx context.Context, c *caller, conn net.Conn) *framedReads {
	f := &framedReads{caller: c, conn: conn, wake: make(chan struct{}, 1), taken: make(chan struct{}, 1), stopped: make(chan struct{})}
	go f.run(ctx)
	return f
}

// add queues a read. Raise wake to have it answered.
func (f *framedReads) add(r framedRead) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting, f.weight = append(f.waiting, r), f.weight+aheadWeight(r.requestBytes)
}

// hasRoom reports whether less than room is waiting.
func (f *framedReads) hasRoom(room int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.weight < room
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (f *framedReads) run(ctx context.Context) {
	defer close(f.stopped)
	var reads []framedRead
	for keep := f.keep; ; clear(reads) {
		select {
		case <-f.wake:
		case <-ctx.Done():
			return
		}
		f.mu.Lock()
		reads, f.waiting, f.weight = f.waiting, reads[:0], 0
		f.mu.Unlock()
		raise(f.taken)
		for rest := reads; len(rest) > 0; f.flush() {
			rest = rest[f.answerSome(ctx, rest, keep):]
		}
	}
}

// answerSome answers the first read and, in the same turn, small ones behind it that need no wait.
// A connection that has fallen behind thus costs less for each read, not more.
func (f *framedReads) answerSome(ctx context.Context, reads []framedRead, keep func([]byte)) (count int) {
	first := &reads[0]
	var t *turn
	err := f.await(ctx, &first.pendingRead)
	if err == nil {
		t, err = f.takeTurn(ctx, &first.read, first.deadline)
	}
	if err != nil {
		f.settle(first, err)
		return 1
	}
	defer t.end()
	for count == 0 || count < min(len(reads), readsPerTurn) && f.long == nil && len(f.out) < flushBytes && reads[count].mayJoin(first) {
		r := &reads[count]
		f.id, count = r.id, count+1
		f.settle(r, t.answer(&r.read, keep))
	}
	return count
}

// mayJoin reports whether r can be answered in the turn of first, which has been awaited.
func (r *framedRead) mayJoin(first *framedRead) bool {
	if !first.small || !r.small || r.batch == nil {
		return false
	}
	if r.indexed {
		return first.indexed && r.batch == first.batch
	}
	return r.batch.Passed()
}

func (f *framedReads) settle(r *framedRead, err error) {
	if r.answered != nil {
		close(r.answered)
	}
	if err != nil {
		f.out = wire.AppendRefusal(f.out, r.id, err)
	}
}

func (f *framedReads) keep(answer []byte) {
	if len(answer) < flushBytes {
		f.out = wire.AppendFrame(f.out, f.id, wire.OpDone, answer)
		return
	}
	f.long = getBuffer(len(f.out) + wire.HeaderBytes + len(answer))
	wire.AppendFrame(append((*f.long)[:0], f.out...), f.id, wire.OpDone, answer)
	f.client.Owe(cap(*f.long))
}

// flush needs no handling of a failed write: the session's read fails too.
func (f *framedReads) flush() {
	if f.long != nil {
		_, _ = f.conn.Write(*f.long)
		f.client.Owe(-cap(*f.long))
		putBuffer(f.long)
	} else if len(f.out) > 0 {
		_, _ = f.conn.Write(f.out)
	}
	f.out, f.long = spoil.Slice(f.out), nil
}
