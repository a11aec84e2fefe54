package capture

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
)

const (
	// A turn ends after longestTurn, though its store be slow or dead. The next waits restPerWork times as long as it took.
	longestTurn, restPerWork = 30 * time.Millisecond, 2
	// Keys have more to replay the longer they wait, so a turn has room for turnBytes. Past leisureBytes
	// in all, they may be written faster than they are replayed.
	turnBytes, leisureBytes = 512 << 10, 256 << 20
)

// leisure paces the scans that attach newly started keys. Sent to all stores at once, those take every core that the
// stores, the replicas and this server have, and live events wait. One at a time, they take a third of a core in all.
type leisure struct {
	on   atomic.Bool
	turn chan struct{}
	// replayed counts the bytes of changes since it began.
	replayed atomic.Int64
	// attachedAt is when such a scan last found any keys, in Unix nanoseconds.
	attachedAt atomic.Int64
}

// SetLeisure says whether the keys that have been started can wait.
func (l *leisure) SetLeisure(on bool) {
	if !l.on.Swap(on) {
		l.replayed.Store(0)
	}
}

func (l *leisure) lasts() bool { return l.on.Load() && l.replayed.Load() < leisureBytes }

// note takes in the answer to such a scan.
func (l *leisure) note(parts []storewire.Part) {
	for i := range parts {
		l.replayed.Add(int64(len(parts[i].Changes)))
	}
	if len(parts) > 0 {
		l.attachedAt.Store(time.Now().UnixNano())
	}
}

// AttachedAt returns when a store last gave any keys that had been started and had no store yet.
func (l *leisure) AttachedAt() time.Time { return time.Unix(0, l.attachedAt.Load()) }

// await returns once a scan may be made. Call done when it has been applied.
func (l *leisure) await(ctx context.Context, scan *storewire.Scan) (done func()) {
	if !l.lasts() {
		return func() {}
	}
	select {
	case l.turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	if !l.lasts() {
		<-l.turn
		return func() {}
	}
	began := time.Now()
	scan.MaxBytes = max(scan.MaxBytes, turnBytes)
	done = sync.OnceFunc(func() { time.AfterFunc(restPerWork*time.Since(began), func() { <-l.turn }) })
	time.AfterFunc(longestTurn, done)
	return done
}
