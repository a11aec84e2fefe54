package reading

import (
	"math"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/server/internal/replica/regionmap"
)

const (
	// backlogBytes bounds the backlogs of all watchers together.
	backlogBytes = 64 << 20
	// backlogPatience is how long a watcher may take over one page before others can have its room.
	backlogPatience = time.Minute
)

// backlogs let watchers catch up that take responses more slowly than the map changes. Pages that are
// each read when their turn comes would never add up to the map at one position.
type backlogs struct {
	mu    sync.Mutex
	held  map[*watcher]*backlog
	claim claim
}

// claim keeps room, as it comes free, for the watcher that has gone longest without a position, of those that found none.
type claim struct {
	by    *watcher
	whole uint64
	bytes int
	made  time.Time
}

// backlog is all that one watcher has missed, encoded at one position.
type backlog struct {
	pages [][]byte
	taken time.Time
}

// begin starts a round of all that w has missed, unless that is no longer known or there is no room for it.
func (b *backlogs) begin(w *watcher) {
	b.mu.Lock()
	defer b.mu.Unlock()
	room, own, changed := b.makeRoom(), &backlog{taken: time.Now()}, w.state.Map.Changed()
	if b.claim.by == w || time.Since(b.claim.made) > backlogPatience {
		b.claim = claim{}
	}
	if w.whole >= b.claim.whole {
		room -= b.claim.bytes
	}
	if room < pageBytes {
		b.stake(w, backlogBytes)
		return
	}
	round, kept, behind := &watchRound{backlog: true}, false, false
	all, offered := 0, room
	w.state.Map.Read(func(r *regionmap.Reader) {
		kept, behind = round.findChanged(r, w.after, math.MaxInt)
		all = len(round.changed)
		for len(round.changed) > 0 && room >= pageBytes {
			page := w.appendChanged(r, round, nil)
			own.pages, room = append(own.pages, page), room-len(page)
		}
	})
	if len(round.changed) > 0 {
		b.stake(w, pageBytes+(offered-room)*all/(all-len(round.changed)))
		return
	}
	if !kept || len(own.pages) == 0 {
		return
	}
	if b.held == nil {
		b.held = map[*watcher]*backlog{}
	}
	round.changed = nil
	b.held[w], w.round, w.sequel = own, round, sequel{behind, changed}
}

// stake claims about what w needs, unless that can never be had.
func (b *backlogs) stake(w *watcher, bytes int) {
	if bytes <= backlogBytes && (b.claim.by == nil || w.whole < b.claim.whole) {
		b.claim, w.staked = claim{w, w.whole, bytes, time.Now()}, true
	}
}

// makeRoom drops the backlogs of watchers that have stopped reading, and returns how many bytes are free.
func (b *backlogs) makeRoom() int {
	room := backlogBytes
	for w, held := range b.held {
		if time.Since(held.taken) > backlogPatience {
			delete(b.held, w)
			continue
		}
		for _, page := range held.pages {
			room -= len(page)
		}
	}
	return room
}

// appendNext appends w's next page. If its backlog was dropped, its round ends where it began.
func (b *backlogs) appendNext(w *watcher, out []byte) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	own := b.held[w]
	if own == nil {
		w.round.backlog, w.round.upTo, w.behind = false, w.after, true
		return out
	}
	out = append(out, own.pages[0]...)
	if own.pages, own.taken = slices.Delete(own.pages, 0, 1), time.Now(); len(own.pages) == 0 {
		w.round.backlog = false
		delete(b.held, w)
	}
	return out
}

func (b *backlogs) drop(w *watcher) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.held, w)
	if w.staked = false; b.claim.by == w {
		b.claim = claim{}
	}
}
