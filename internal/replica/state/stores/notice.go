package stores

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// noticeTicks span at least the 2 s in which a leader must count a silent peer as lagging.
const noticeTicks = 3

// notice is the moment by which leaders know of the peers that they had lost when the latest cordon began. A report that had
// seen its position was sent later, whichever way it came and however long it took. It is kept from version 9.
type notice struct{ ticksLeft, position uint64 }

// Tick is for each period of uptime.
func (t *Table) Tick(at rules.Step) {
	if t.notice.ticksLeft > 0 {
		t.notice = notice{t.notice.ticksLeft - 1, at.Position}
	}
}

// NoteSeen takes the position that a known store's message of reports had seen.
func (t *Table) NoteSeen(id, seen uint64) {
	if t.notice.ticksLeft > 0 || seen < t.notice.position {
		t.quickly(id).lateReports.Add(1)
	}
}

func (t *Table) saveNotice() []byte {
	buf := wire.AppendUints(nil, t.notice.ticksLeft, t.notice.position)
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, s.lateReports.Load())
	}
	return buf
}

func (t *Table) loadNotice(d *wire.Decoder) {
	t.notice = notice{d.Uint(), d.Uint()}
	for _, s := range t.sorted {
		s.lateReports.Store(d.Uint())
	}
}
