package regionmap

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// writerSpin is how long the writer waits for readers before it sleeps. Their holds are
	// shorter than that, and shorter than being woken takes on a virtual machine.
	writerSpin = 200 * time.Microsecond
	// readerPatience is how many log entries a reader lets pass before it insists on its turn.
	readerPatience = 2
)

// treeLock is a read-write lock that favours its one frequent writer. A sync.RWMutex hands itself
// to every sleeping reader when the writer leaves, so the next log entry waits until the last of
// them has been given a core. Here they are only woken, and take the lock if it is still free.
type treeLock struct {
	rw sync.RWMutex
	// writers counts those that hold the lock or wait for it.
	writers  atomic.Int32
	released signal
	// errand is a read that waits for the writer.
	errand atomic.Pointer[errand]
}

type errand struct {
	read func()
	done chan struct{}
}

func (l *treeLock) Lock() {
	l.writers.Add(1)
	if !l.rw.TryLock() && !spin(writerSpin, l.rw.TryLock) {
		l.rw.Lock()
	}
}

func (l *treeLock) Unlock() {
	l.rw.Unlock()
	l.writers.Add(-1)
	l.runErrand()
	l.released.raise()
}

// Between has read called under the read lock: at once, or else by the writer as it leaves. So the writer
// never waits for the caller to be woken. It serves one goroutine at a time.
func (l *treeLock) Between(read func()) {
	e := &errand{read: read, done: make(chan struct{})}
	l.errand.Store(e)
	l.runErrand()
	<-e.done
}

// runErrand fails to get the lock only if a writer has yet to leave, which will try again.
func (l *treeLock) runErrand() {
	if l.errand.Load() == nil || !l.rw.TryRLock() {
		return
	}
	e := l.errand.Swap(nil)
	if e != nil {
		e.read()
	}
	if l.rw.RUnlock(); e != nil {
		close(e.done)
	}
}

func (l *treeLock) RLock() {
	for passed := 0; passed < readerPatience && l.writers.Load() > 0; passed++ {
		if released := l.released.next(); l.writers.Load() > 0 {
			<-released
		}
	}
	l.rw.RLock()
}

func (l *treeLock) RUnlock() { l.rw.RUnlock() }
