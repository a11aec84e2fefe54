package framedserver

import (
	"sync"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/server/internal/serving/cores"
)

// A message takes a loop about 9 µs, so one alone is over 80% full at 60,000 a second. See journal/requests/serial-stages.md.
const processorsPerLoop, mostLoops = 4, 4

// WriteLoops returns the loops among which a replica divides the connections that carry writes. The first is poll.Main.
var WriteLoops = sync.OnceValue(func() []*poll.Loop {
	loops := []*poll.Loop{poll.Main}
	for len(loops) < min(cores.Count()/processorsPerLoop, mostLoops) {
		loops = append(loops, poll.Main.Sibling())
	}
	return loops
})

// writeLoop reads connections that carry writes. What it answers at once to one that carries reports, another goroutine writes.
//
// Every store pings once its reports are overdue, and writing an answer takes twice as long as reading a message. A loop
// that wrote those answers would be slowest whenever it was behind, and so would stay behind.
type writeLoop struct {
	*poll.Loop
	afterSweep *poll.Timer

	mu sync.Mutex
	// unflushed have answers that were given during this sweep.
	unflushed []Replier
}

func newWriteLoop(loop *poll.Loop) *writeLoop {
	l := &writeLoop{Loop: loop}
	l.afterSweep = loop.NewTimer(l.handOver)
	return l
}

// flushAside has another goroutine flush a connection, once the sweep has ended.
func (l *writeLoop) flushAside(c Replier) {
	l.mu.Lock()
	l.unflushed = append(l.unflushed, c)
	l.mu.Unlock()
	l.afterSweep.AfterSweep()
}

func (l *writeLoop) handOver() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unflushed) > 0 {
		go FlushAll(l.unflushed)
		l.unflushed = nil
	}
}
