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
	mu   sync.Mutex
	held map[*watcher]*backlog
	// claims are in the order in which their watchers first found no room.
	claims []claim
}

// claim keeps room for a watcher, as it comes free, from all that came later. One that is not renewed
// for backlogPatience keeps only its place.
type claim struct {
	by      *watcher
	bytes   int
	renewed time.Time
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
	place := 0
	for ; place < len(b.claims) && b.claims[place].by != w; place++ {
		if ahead := b.claims[place]; own.taken.Sub(ahead.renewed) <= backlogPatience {
			room -= ahead.bytes
		}
	}
	if w.staked && room < pageBytes {
		b.claims[place].renewed = time.Now()
		return
	}
	round, kept, behind := &watchRound{backlog: true}, false, false
	all, offered := 0, room
	w.state.Map.Read(func(r *regionmap.Reader) {
		kept, behind = round.findChanged(r, w.after, math.MaxInt)
		all = len(round.changed)
		// Even without room, one page is needed to tell how much to claim.
		for len(round.changed) > 0 && (room >= pageBytes || len(own.pages) == 0) {
			page := w.appendChanged(r, round, nil)
			own.pages, room = append(own.pages, page), room-len(page)
		}
	})
	if len(round.changed) > 0 {
		needed := pageBytes + (offered-room)*all/(all-len(round.changed))
		w.chase.lacks(needed)
		b.stake(w, place, needed)
		return
	}
	if len(own.pages) > 0 && offered < pageBytes {
		b.stake(w, place, pageBytes)
		return
	}
	if !kept {
		b.stake(w, place, 0) // It keeps its place while it is sent the whole map.
		return
	}
	if b.withdraw(w); len(own.pages) == 0 {
		return
	}
	if b.held == nil {
		b.held = map[*watcher]*backlog{}
	}
	round.changed = nil
	b.held[w], w.round, w.sequel = own, round, sequel{behind, changed}
}

// stake claims about what w needs, unless that can never be had.
func (b *backlogs) stake(w *watcher, place, bytes int) {
	switch own := (claim{w, bytes, time.Now()}); {
	case bytes > backlogBytes:
		b.withdraw(w)
	case w.staked:
		b.claims[place] = own
	default:
		b.claims, w.staked = append(b.claims, own), true
	}
}

func (b *backlogs) withdraw(w *watcher) {
	b.claims, w.staked = slices.DeleteFunc(b.claims, func(c claim) bool { return c.by == w }), false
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
	b.withdraw(w)
}
