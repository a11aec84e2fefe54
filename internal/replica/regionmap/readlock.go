package regionmap

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// writerTurn is how long applying goes on while readers wait. It is longer than a reader's hold, so
	// applying keeps most of the time however many read.
	writerTurn = 100 * time.Microsecond
	// readerSpin outlasts a writer's wait and its turn. Going to sleep and being woken takes longer than both.
	readerSpin = 500 * time.Microsecond
	// boarding is how long the writer stands aside for waiting readers to come in.
	boarding = 5 * time.Microsecond
)

// readLock stands between Readers and whoever changes the tree. Both sides hold it briefly and take
// turns, so both wait on their cores, and sleep only if the other has lost its own.
type readLock struct {
	rw sync.RWMutex
	// writing says that the one writer holds the lock or waits for it, and since is when it got it.
	writing atomic.Bool
	since   time.Time
	waiting atomic.Int32
}

// spin tries until it succeeds or the time is up.
func spin(limit time.Duration, try func() bool) bool {
	for start := time.Now(); time.Since(start) < limit; {
		if try() {
			return true
		}
	}
	return false
}

func (l *readLock) Lock() {
	l.writing.Store(true)
	if !l.rw.TryLock() && !spin(writerSpin, l.rw.TryLock) {
		l.rw.Lock()
	}
	l.since = time.Now()
}

func (l *readLock) Unlock() {
	l.rw.Unlock()
	l.writing.Store(false)
}

// Yield lets waiting readers in, if the writer has had its turn.
func (l *readLock) Yield() {
	if l.waiting.Load() > 0 && time.Since(l.since) >= writerTurn {
		l.Unlock()
		spin(boarding, func() bool { return l.waiting.Load() == 0 })
		l.Lock()
	}
}

func (l *readLock) tryRLock() bool { return !l.writing.Load() && l.rw.TryRLock() }

func (l *readLock) RLock() {
	if l.tryRLock() {
		return
	}
	l.waiting.Add(1)
	if !spin(readerSpin, l.tryRLock) {
		l.rw.RLock()
	}
	l.waiting.Add(-1)
}

func (l *readLock) RUnlock() { l.rw.RUnlock() }
