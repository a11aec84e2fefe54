package storefeed

import (
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/stallgate"
	"quarry.example/quarry/region"
)

// turns bounds the calls of Storage. Nothing can end a call that has stalled, and its keys are asked for again
// and again. So an abandoned call keeps its turn only if it repeats no other, and repeats come ever more seldom.
type turns struct {
	*stallgate.Gate

	mu sync.Mutex
	// abandoned are the calls under way that nobody waits for. returned is closed when one ends.
	abandoned []*turn
	returned  chan struct{}
}

// turn is one scan's. The lock of its turns guards it.
type turn struct {
	// keys are those of the call under way, if began is set.
	keys  region.Range
	began time.Time
	// abandoned says that it is among those.
	abandoned bool
	// give gives it back.
	give func()
}

func newTurns() *turns {
	return &turns{Gate: stallgate.New(), returned: make(chan struct{})}
}

// repeated returns how many abandoned calls are for some of keys and no others, and when the first and the last began.
func (p *turns) repeated(keys region.Range) (calls int, first, last time.Time) {
	for _, old := range p.abandoned {
		if !old.keys.Overlaps(keys) || !keymap.Clip(keys, old.keys).Equal(old.keys) {
			continue
		}
		if calls++; calls == 1 || old.began.Before(first) {
			first = old.began
		}
		if old.began.After(last) {
			last = old.began
		}
	}
	return calls, first, last
}

// beginCall waits, if as many calls for the keys are abandoned as there are turns, until fewer are or their trouble has
// lasted twice as long as at the last. So keys are read again even if the old calls never return.
func (p *turns) beginCall(ctx context.Context, t *turn, keys region.Range) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ctx.Err() == nil {
		calls, first, last := p.repeated(keys)
		wait, returned := time.Until(last.Add(last.Sub(first))), p.returned
		if calls < stallgate.Places || wait <= 0 {
			t.keys, t.began = keys, time.Now()
			return nil
		}
		p.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-returned:
		case <-time.After(wait):
		}
		p.mu.Lock()
	}
	return ctx.Err()
}

func (p *turns) endCall(t *turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.began = (time.Time{}); t.abandoned {
		p.abandoned = slices.DeleteFunc(p.abandoned, func(other *turn) bool { return other == t })
		close(p.returned)
		p.returned = make(chan struct{})
	}
}

// abandon is for a scan whose context has ended, so that it begins no further call.
func (p *turns) abandon(t *turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.began.IsZero() {
		return
	}
	if calls, _, _ := p.repeated(t.keys); calls > 0 {
		t.give()
	}
	t.abandoned, p.abandoned = true, append(p.abandoned, t)
}
