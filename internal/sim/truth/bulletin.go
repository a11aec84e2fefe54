package truth

import (
	"iter"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
)

// Bulletin is News packed for the workers. A host that restarts makes news of all its regions at
// once. In this form that is encoded once for all workers, and read without garbage.
type Bulletin []byte

// With returns b with more news appended.
func (b Bulletin) With(news ...News) Bulletin {
	for i := range news {
		n := &news[i]
		b = wire.AppendUints(wire.AppendBytes(b, n.Start),
			n.Name.ID, n.Name.Epoch.Version, n.Name.Epoch.ConfVer, n.Name.Term, n.Print, n.Store, uint64(n.Slot-NoSlot),
			uint64(n.Sent), uint64(n.End.Sent), uint64(n.End.Acked), n.End.Position, uint64(n.End.Doubted))
	}
	return b
}

// All yields the news in order. Each is valid only until the next.
func (b Bulletin) All() iter.Seq[*News] {
	return func(yield func(*News) bool) {
		var n News
		d := wire.Decode(b)
		at := func() time.Duration { return time.Duration(d.Uint()) }
		for i := 0; d.More(); i++ {
			alarm.Yield(i)
			n = News{
				Start: d.Bytes(), Name: Name{d.Uint(), region.Epoch{Version: d.Uint(), ConfVer: d.Uint()}, d.Uint()},
				Print: d.Uint(), Store: d.Uint(), Slot: int(d.Uint()) + NoSlot,
				Sent: at(), End: Milestones{Sent: at(), Acked: at(), Position: d.Uint(), Doubted: at()},
			}
			if !yield(&n) {
				return
			}
		}
	}
}
