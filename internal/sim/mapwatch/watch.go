package mapwatch

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

// watch is one map watch, and the copy of the map that its updates make.
type watch struct {
	*Group
	index int
	// whole says that it is sent the map as it stands, and not just changes.
	whole bool
	// started takes nil once an update has a position, or the error that came first.
	started chan error

	mu      sync.Mutex
	arrived []update
	failure error

	// The copy is behind what has arrived: it takes an update once all reports sent before it are known.
	// told holds each ID's last print, or 0 for a removal, except for the initial regions in initial.
	told    toldColumn
	initial keyspace.SlotSet
	// position and updated are those of the copy's last update, and cleared is when it was last emptied.
	position         uint64
	updated, cleared time.Duration
	// owed are the changes past position.
	owed []change
}

type update struct {
	at       time.Duration
	position uint64
	clear    bool
	removed  []uint64
	regions  []truth.Sighting
}

func newWatch(g *Group, index int) *watch {
	return &watch{Group: g, index: index, whole: index == 0, started: make(chan error, 1), told: toldColumn{g.told, index}, initial: g.Keys.NewSlotSet()}
}

func (w *watch) follow(ctx context.Context, c *client.Client) {
	var once sync.Once
	// Reducing a whole map takes longer than receiving it, so its pages are reduced side by side.
	var pages []*update
	var reducing errgroup.Group
	reducing.SetLimit(runtime.GOMAXPROCS(0))
	err := c.WatchMap(ctx, client.MapWatch{ChangesOnly: !w.whole}, func(u client.MapUpdate) error {
		at := w.Clock.Now()
		if u.Position == 0 {
			page := new(update)
			pages = append(pages, page)
			reducing.Go(func() error {
				*page = w.reduce(u, at)
				return nil
			})
			return nil
		}
		err := reducing.Wait()
		for _, page := range pages {
			w.note(*page)
		}
		pages = nil
		w.note(w.reduce(u, at))
		once.Do(func() { w.started <- nil })
		return err
	})
	once.Do(func() { w.started <- err })
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = err
}

func (w *watch) reduce(u client.MapUpdate, at time.Duration) update {
	var scratch region.Region
	noted := update{at: at, position: u.Position, clear: u.Clear, removed: u.Removed, regions: make([]truth.Sighting, 0, len(u.Regions))}
	for i := range u.Regions {
		if r := &u.Regions[i]; !w.Keys.IsSick(r.Range) {
			noted.regions = append(noted.regions, sight(w.Keys, r, &scratch))
		}
	}
	return noted
}

func (w *watch) note(noted update) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.arrived = append(w.arrived, noted)
}

func (w *watch) awaitStart(ctx context.Context) error {
	select {
	case err := <-w.started:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// check applies the updates that arrived before a time, and judges the changes that they claim to cover.
func (w *watch) check(due []change, before, slack time.Duration, sheet *measure.Sheet) {
	w.owed = append(w.owed, due...)
	w.mu.Lock()
	ready := 0
	for ready < len(w.arrived) && w.arrived[ready].at < before {
		ready++
	}
	updates := w.arrived[:ready]
	w.arrived = slices.Clone(w.arrived[ready:])
	w.mu.Unlock()
	for i := range updates {
		w.apply(&updates[i], sheet)
	}
	w.owed = slices.DeleteFunc(w.owed, func(c change) bool {
		if c.position > w.position {
			return false
		}
		w.judge(c.life, slack, sheet)
		sheet.Counts[measure.CheckedWatchedChanges]++
		return true
	})
}

func (w *watch) apply(u *update, sheet *measure.Sheet) {
	if u.clear {
		w.told.clear()
		clear(w.initial)
		w.cleared = u.at
	}
	for _, id := range u.removed {
		w.told.set(id, 0)
	}
	for _, s := range u.regions {
		l, ok := w.lives.find(s)
		switch {
		case !ok:
			sheet.Fault(measure.StaleWatches, "watch %d was sent region %d in a form that no store had reported, or none lately", w.index, s.ID)
		case l != nil && l.replaced():
			w.owed = append(w.owed, change{l, l.end.Position})
		}
		if s.Slot == truth.NoSlot {
			w.told.set(s.ID, s.Print)
		} else {
			w.told.forget(s.ID)
			w.initial.Add(int(s.Slot))
		}
	}
	sheet.Counts[measure.CheckedWatchedRegions] += uint64(len(u.regions))
	w.position, w.updated = u.position, u.at
}

// judge counts a fault if the copy has a life that the map had lost by the copy's position, or lacks
// one that the map held. It then mends the copy, so that each fault counts once.
func (w *watch) judge(l *life, slack time.Duration, sheet *measure.Sheet) {
	last, told := w.told.get(l.name.ID)
	holds := last == l.print || !told && l.slot != truth.NoSlot && w.initial.Has(l.slot)
	// A watch of changes alone is owed nothing that may have happened before its last Clear.
	sinceClear := func(f truth.Milestones) bool { return f.Sent > w.cleared+slack }
	switch {
	case l.end.Position <= w.position:
		if holds || !w.whole && !told && l.saved() && sinceClear(l.end) {
			sheet.Fault(measure.StaleWatches, "watch %d reached position %d without being told that %v was replaced at %d",
				w.index, w.position, l.name, l.end.Position)
			w.told.set(l.name.ID, 0)
		}
	case l.milestones.Position <= w.position && l.end.Sent > w.updated+slack:
		if !holds && (w.whole || sinceClear(l.milestones)) {
			sheet.Fault(measure.StaleWatches, "watch %d reached position %d without %v, which was saved at %d",
				w.index, w.position, l.name, l.milestones.Position)
			w.told.set(l.name.ID, l.print)
		}
	}
}

func (w *watch) checkReached(position uint64, sheet *measure.Sheet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.failure != nil:
		sheet.Fault(measure.StaleWatches, "watch %d ended: %v", w.index, w.failure)
	case w.position < position:
		sheet.Fault(measure.StaleWatches, "watch %d stays at position %d, though %d was acknowledged", w.index, w.position, position)
	}
}

// checkWholeMap looks for the regions that a sending of the whole map left out.
func (w *watch) checkWholeMap(slack time.Duration, sheet *measure.Sheet) {
	for _, l := range w.lives.byPrint {
		w.judge(l, slack, sheet)
	}
	for slot := range w.Keys.Regions() {
		if w.lives.disturbed.Has(slot) {
			continue
		}
		if _, told := w.told.get(w.Keys.ID(slot)); told || !w.initial.Has(slot) {
			sheet.Fault(measure.StaleWatches, "watch %d lacks region %d, which never changed", w.index, w.Keys.ID(slot))
		}
	}
}
