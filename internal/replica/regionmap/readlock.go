package regionmap

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While readers wait, applying goes on for writerTurn, and writerShare times as long as it waited for the last
	// of them. So it keeps most of an entry's time, even if a reader loses its core. Later reads wait for the entry anyway.
	writerTurn, writerShare = 100 * time.Microsecond, 3
	// readerSpin outlasts a writer's wait and its turn. Going to sleep and being woken takes longer than both.
	readerSpin = 500 * time.Microsecond
	// boarding is how long the writer stands aside for waiting readers to come in.
	boarding = 5 * time.Microsecond
)

// readLock stands between Readers and whoever changes the tree. Both sides hold it briefly and take
// turns, so the writer and one reader wait on their cores, and sleep only if the other has lost its own.
type readLock struct {
	rw sync.RWMutex
	// writing says that the one writer holds the lock or waits for it, and turnEnds is when it must offer it.
	writing  atomic.Bool
	turnEnds time.Time
	waiting  atomic.Int32
	// spinner is held by the one reader that waits on its core. That time is charged to no budget, and a
	// follower has a worker for each core, so the rest sleep.
	spinner sync.Mutex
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
	asked := time.Now()
	l.writing.Store(true)
	if !l.rw.TryLock() && !spin(writerSpin, l.rw.TryLock) {
		l.rw.Lock()
	}
	now := time.Now()
	l.turnEnds = now.Add(writerTurn + writerShare*now.Sub(asked))
}

func (l *readLock) Unlock() {
	l.rw.Unlock()
	l.writing.Store(false)
}

// Yield lets waiting readers in, if the writer has had its turn.
func (l *readLock) Yield() {
	if l.waiting.Load() > 0 && time.Until(l.turnEnds) <= 0 {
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
	l.spinner.Lock()
	defer l.spinner.Unlock()
	if !spin(readerSpin, l.tryRLock) {
		l.rw.RLock()
	}
	l.waiting.Add(-1)
}

func (l *readLock) RUnlock() { l.rw.RUnlock() }
