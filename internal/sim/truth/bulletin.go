package truth

import (
	"iter"
	"math/bits"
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
			n.Name.ID, n.Name.Epoch.Version, n.Name.Epoch.ConfVer, n.Name.Term, n.Print, n.Store, uint64(n.Slot-NoSlot), packTime(n.Sent))
		b = n.End.appendTo(b)
	}
	return b
}

// All yields the news in order. Each is valid only until the next.
func (b Bulletin) All() iter.Seq[*News] {
	return func(yield func(*News) bool) {
		var n News
		d := wire.Decode(b)
		for i := 0; d.More(); i++ {
			alarm.Yield(i)
			n = News{
				Start: d.Bytes(), Name: readName(&d), Print: d.Uint(), Store: d.Uint(), Slot: int(d.Uint()) + NoSlot, Sent: readTime(&d), End: readMilestones(&d),
			}
			if !yield(&n) {
				return
			}
		}
	}
}

func readName(d *wire.Decoder) Name {
	return Name{d.Uint(), region.Epoch{Version: d.Uint(), ConfVer: d.Uint()}, d.Uint()}
}

// packTime turns the bits so that Never, which is the commonest time, becomes 0 and takes one byte.
func packTime(t time.Duration) uint64 { return bits.RotateLeft64(uint64(t), 1) + 2 }

func readTime(d *wire.Decoder) time.Duration { return time.Duration(bits.RotateLeft64(d.Uint()-2, -1)) }

func (f *Milestones) appendTo(b []byte) []byte {
	return wire.AppendUints(b, packTime(f.Sent), packTime(f.Acked), f.Position+1, packTime(f.Doubted))
}

func readMilestones(d *wire.Decoder) Milestones {
	return Milestones{Sent: readTime(d), Acked: readTime(d), Position: d.Uint() - 1, Doubted: readTime(d)}
}
