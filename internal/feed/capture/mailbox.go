package capture

import (
	"bytes"
	"time"

	"quarry.example/quarry/internal/changefeed/storewire"
)

// One goroutine brings the batches of many stores, and must wait for none of them. So a batch that finds its
// stream in use is posted, and whoever has the stream applies the mail before letting go.
const (
	// mailBatches is the backlog of one store at which its sender waits after all.
	mailBatches = 16
	// worthWaking is ten times what it costs to wake another thread.
	worthWaking = 100 * time.Microsecond
	// More offers and leaves than fewMoves take about that long. When stores return, each brings thousands at once.
	fewMoves = 8
)

// receive applies a batch at once if that is quick. Otherwise another goroutine does, beside other stores'.
// A long one is not posted, since the mail is not charged for.
func (l *link) receive(batch *storewire.Batch) {
	long := len(batch.Events) > shortBytes
	if long {
		l.mu.Lock()
	}
	if long || !l.costly.Load() && batch.Moves() <= fewMoves && l.mu.TryLock() {
		l.applyMail()
		l.apply(batch)
		l.unlock()
		return
	}
	posted := *batch
	posted.Events = bytes.Clone(batch.Events)
	if l.mail <- &posted; l.mu.TryLock() {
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
	for range len(l.mail) {
		l.apply(<-l.mail)
	}
}

func (l *link) unlock() {
	for held := true; held; held = len(l.mail) > 0 && l.mu.TryLock() {
		l.applyMail()
		l.mu.Unlock()
	}
}
