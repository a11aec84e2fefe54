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
	of       *watch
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
	noted := update{of: w, at: at, position: u.Position, clear: u.Clear, removed: u.Removed, regions: make([]truth.Sighting, 0, len(u.Regions))}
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

// takeArrived appends the updates that arrived before a time.
func (w *watch) takeArrived(updates []update, before time.Duration) []update {
	w.mu.Lock()
	defer w.mu.Unlock()
	ready := 0
	for ready < len(w.arrived) && w.arrived[ready].at < before {
		ready++
	}
	updates = append(updates, w.arrived[:ready]...)
	w.arrived = slices.Delete(w.arrived, 0, ready)
	return updates
}

// check judges the changes that the copy claims to cover, and owes the others.
func (w *watch) check(due []change, slack time.Duration, sheet *measure.Sheet) {
	owed := len(w.owed)
	for _, c := range due {
		if c.position > w.position {
			w.owed = append(w.owed, c)
		} else {
			w.judge(c.life, slack, sheet)
		}
	}
	sheet.Counts[measure.CheckedWatchedChanges] += uint64(len(due) - (len(w.owed) - owed))
}

// checkOwed is check for the changes that were owed.
func (w *watch) checkOwed(slack time.Duration, sheet *measure.Sheet) {
	owed := w.owed
	w.owed = owed[:0]
	w.check(owed, slack, sheet)
}

func (w *watch) apply(u *update, sheet *measure.Sheet) {
	if u.clear {
		w.told.clear()
		clear(w.initial)
		w.cleared = u.at
	}
	for _, id := range u.removed {
		*w.told.cell(w.told.rowOf(id)) = 0
	}
	for _, s := range u.regions {
		l, ok := w.lives.find(s)
		switch {
		case !ok:
			sheet.Fault(measure.StaleWatches, "watch %d was sent region %d in a form that no store had reported, or none lately", w.index, s.ID)
		case l != nil && l.replaced():
			w.owed = append(w.owed, change{l, l.end.Position})
		}
		switch {
		case s.Slot != truth.NoSlot:
			w.told.forget(s.ID)
			w.initial.Add(int(s.Slot))
		case ok:
			*w.told.cell(l.row) = s.Print
		default:
			*w.told.cell(w.told.rowOf(s.ID)) = s.Print
		}
	}
	sheet.Counts[measure.CheckedWatchedRegions] += uint64(len(u.regions))
	w.position, w.updated = u.position, u.at
}

// judge counts a fault if the copy has a life that the map had lost by the copy's position, or lacks
// one that the map held. It then mends the copy, so that each fault counts once.
func (w *watch) judge(l *life, slack time.Duration, sheet *measure.Sheet) {
	last := w.told.cell(l.row)
	told := *last != untold
	holds := *last == l.print || !told && l.slot != truth.NoSlot && w.initial.Has(l.slot)
	// A watch of changes alone is owed nothing that may have happened before its last Clear.
	sinceClear := func(f truth.Milestones) bool { return f.Sent > w.cleared+slack }
	switch {
	case l.end.Position <= w.position:
		if holds || !w.whole && !told && l.saved() && sinceClear(l.end) {
			sheet.Fault(measure.StaleWatches, "watch %d reached position %d without being told that %v was replaced at %d",
				w.index, w.position, l.name, l.end.Position)
			*last = 0
		}
	case l.milestones.Position <= w.position && l.end.Sent > w.updated+slack:
		if !holds && (w.whole || sinceClear(l.milestones)) {
			sheet.Fault(measure.StaleWatches, "watch %d reached position %d without %v, which was saved at %d",
				w.index, w.position, l.name, l.milestones.Position)
			*last = l.print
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
		if w.told.has(w.Keys.ID(slot)) || !w.initial.Has(slot) {
			sheet.Fault(measure.StaleWatches, "watch %d lacks region %d, which never changed", w.index, w.Keys.ID(slot))
		}
	}
}
