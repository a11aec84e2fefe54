package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	"quarry.example/quarry/server/internal/transport/framedserver"
)

const (
	// A round trip that has queued for longer than the pace slows it by one step, and lateOneIn that have
	// not quicken it by as much. So it settles where about one in so many is late.
	paceStep, lateOneIn = time.Millisecond, 20
	// writesPerPace is how often a link is written to while a store holds one heartbeat.
	writesPerPace = 3
)

// pacer sets one link's pace from its round trips, which lengthen when the gateway's machine or the
// replica's is short of packets, and not with a slow disk. The zero pacer is ready for use.
type pacer struct {
	// slower is how far the pace is from the quickest.
	slower atomic.Int64
	// shortest is the round trip without queues. It belongs to the caller of note.
	shortest time.Duration
}

func (p *pacer) pace() time.Duration {
	return framedserver.QuickestPace + time.Duration(p.slower.Load())
}

// gap is the longest that a request waits for others to share its packet.
func (p *pacer) gap() time.Duration { return p.pace() / writesPerPace }

func (p *pacer) note(trip time.Duration) {
	// The shortest creeps up, so that a route that has grown longer stops counting as a queue.
	p.shortest = min(cmp.Or(p.shortest+p.shortest/1000, trip), trip)
	step := -paceStep / lateOneIn
	if trip-p.gap()-p.shortest > p.pace() {
		step = paceStep
	}
	p.slower.Store(int64(min(max(p.pace()+step, framedserver.QuickestPace), framedserver.SlowestPace) - framedserver.QuickestPace))
}
