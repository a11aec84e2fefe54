package mapwatch

import (
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

// remembered is how long an ended life is kept at least. After that, it cannot be told from one that was made up.
const remembered = time.Minute

// lives holds the milestones and end of every region form that has been in the news, by print.
type lives struct {
	keys    *keyspace.Map
	byPrint map[uint64]*life
	// disturbed marks the slots whose initial regions are, or were, in byPrint.
	disturbed keyspace.SlotSet
	ended     []*life
}

type life struct {
	name  truth.Name
	print uint64
	slot  int
	// row is that of its ID in the toldTable.
	row             int
	milestones, end truth.Milestones
}

// change says that by a log position the map had gained or lost a life.
type change struct {
	life     *life
	position uint64
}

func newLives(keys *keyspace.Map) *lives {
	return &lives{keys: keys, byPrint: map[uint64]*life{}, disturbed: keys.NewSlotSet()}
}

// learn returns the changes whose positions the news is the first to give.
func (ls *lives) learn(news []truth.News, told *toldTable) (changes []change) {
	for i := range news {
		n := &news[i]
		l := ls.byPrint[n.Print]
		if l == nil {
			l = &life{name: n.Name, print: n.Print, slot: n.Slot, row: told.addLife(n.Name.ID), milestones: truth.Unsent, end: truth.Unsent}
			ls.byPrint[n.Print] = l
		}
		before := *l
		l.milestones.Merge(truth.Milestones{Sent: n.Sent, Position: n.Position, Acked: measure.Never, Doubted: measure.Never})
		l.end.Merge(n.End)
		if l.slot != truth.NoSlot {
			ls.disturbed.Add(l.slot)
		} else if l.milestones.Position < before.milestones.Position {
			changes = append(changes, change{l, l.milestones.Position})
		}
		if l.end.Position < before.end.Position {
			changes = append(changes, change{l, l.end.Position})
		}
		if l.replaced() && !before.replaced() {
			ls.ended = append(ls.ended, l)
		}
	}
	return changes
}

// forget drops the lives that were replaced long before a time, and by a log position.
func (ls *lives) forget(now time.Duration, position uint64, told *toldTable) {
	for len(ls.ended) > 0 && ls.ended[0].end.Acked < now-remembered && ls.ended[0].end.Position <= position {
		l := ls.ended[0]
		delete(ls.byPrint, l.print)
		told.dropLife(l.name.ID, l.row)
		ls.ended[0], ls.ended = nil, ls.ended[1:]
	}
}

func (l *life) saved() bool    { return l.milestones.Position != truth.Unsent.Position }
func (l *life) replaced() bool { return l.end.Position != truth.Unsent.Position }

// find returns the life that was sighted, which is nil for an initial region that nothing has
// touched. ok is false if no store has reported such a region lately.
func (ls *lives) find(s truth.Sighting) (l *life, ok bool) {
	if s.Slot != truth.NoSlot && !ls.disturbed.Has(int(s.Slot)) {
		return nil, true
	}
	l, ok = ls.byPrint[s.Print]
	return l, ok
}

// sight reduces r, and gives it a slot only if it is that slot's initial region in every way.
func sight(keys *keyspace.Map, r, scratch *region.Region) truth.Sighting {
	s := truth.Sight(keys, r)
	if s.Slot != truth.NoSlot {
		keys.FillShape(scratch, int(s.Slot))
		if truth.Print(scratch) != s.Print {
			s.Slot = truth.NoSlot
		}
	}
	return s
}
