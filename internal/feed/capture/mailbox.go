package capture

import (
	"bytes"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
)

// mailBytes is the backlog of one store at which its sender waits after all, and batchBytes about what
// a batch costs in it, its events apart.
const mailBytes, batchBytes = 256 << 10, 96

// worthWaking is ten times what it costs to wake another thread.
const worthWaking = 100 * time.Microsecond

// mailbox has the batches that wait for their store's stream. One goroutine brings those of many
// stores, and must wait for none of them, so whoever has the stream applies these before letting go.
type mailbox struct {
	mu      sync.Mutex
	batches []storewire.Batch
	bytes   int
}

func (m *mailbox) size() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes
}

// receive applies a batch at once if that is quick. Otherwise the store's own goroutine does, beside the others'.
func (l *link) receive(batch *storewire.Batch) {
	if !l.costly.Load() && l.mu.TryLock() {
		l.applyMail()
		l.apply(batch)
		l.unlock()
		return
	}
	posted := *batch
	posted.Events = bytes.Clone(batch.Events)
	l.mail.mu.Lock()
	l.mail.batches, l.mail.bytes = append(l.mail.batches, posted), l.mail.bytes+batchBytes+len(posted.Events)
	l.mail.mu.Unlock()
	if l.mail.size() > mailBytes {
		l.mu.Lock()
		l.unlock()
	} else if l.mu.TryLock() {
		go l.unlock()
	}
}

func (l *link) apply(batch *storewire.Batch) {
	if p, began := l.path, time.Now(); p.refused == nil {
		if p.heard, p.refused = true, l.stream.Apply(batch); p.refused != nil {
			p.end()
		}
		l.costly.Store(time.Since(began) > worthWaking)
	}
}

func (l *link) applyMail() {
	l.mail.mu.Lock()
	batches := l.mail.batches
	l.mail.batches, l.mail.bytes = nil, 0
	l.mail.mu.Unlock()
	for i := range batches {
		l.apply(&batches[i])
	}
}

func (l *link) unlock() {
	for held := true; held; held = l.mail.size() > 0 && l.mu.TryLock() {
		l.applyMail()
		l.mu.Unlock()
	}
}
