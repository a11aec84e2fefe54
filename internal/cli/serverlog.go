package cli

import (
	"io"
	"sync"
	"time"

	"quarry.example/quarry/internal/wake"
)

const (
	// maxUnwrittenBytes is how much of a server's log can wait for its reader.
	maxUnwrittenBytes = 1 << 20
	// lastLinesPatience is how long a server that is ending waits for that reader.
	lastLinesPatience = 2 * time.Second
)

// serverLog is a server's standard error. A write never waits for whoever reads that, and is dropped if too much does.
type serverLog struct {
	out io.Writer
	// pending is raised by each write, and done closed when the last has been passed on.
	pending wake.Signal
	done    chan struct{}

	mu        sync.Mutex
	unwritten []byte
	dropped   int
	closed    bool
	onDropped func(lines int)
}

func newServerLog(out io.Writer) *serverLog {
	l := &serverLog{out: out, pending: wake.NewSignal(), done: make(chan struct{}), onDropped: func(int) {}}
	go l.pass()
	return l
}

// reportDrops has report called once there is room again.
func (l *serverLog) reportDrops(report func(lines int)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.onDropped = report
}

func (l *serverLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unwritten) > maxUnwrittenBytes {
		l.dropped++
	} else {
		l.unwritten = append(l.unwritten, line...)
	}
	l.pending.Raise()
	return len(line), nil
}

func (l *serverLog) pass() {
	defer close(l.done)
	for range l.pending {
		l.mu.Lock()
		lines, dropped, closed, report := l.unwritten, l.dropped, l.closed, l.onDropped
		l.unwritten, l.dropped = nil, 0
		l.mu.Unlock()
		if dropped > 0 {
			report(dropped)
		}
		if len(lines) > 0 {
			_, _ = l.out.Write(lines) // There is nowhere else to say that it failed.
		}
		if closed {
			return
		}
	}
}

// close waits a little for what has been written to be passed on.
func (l *serverLog) close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.pending.Raise()
	select {
	case <-l.done:
	case <-time.After(lastLinesPatience):
	}
}
