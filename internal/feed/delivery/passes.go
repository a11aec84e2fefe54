package delivery

import (
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/server/internal/feed/session"
)

// A late subscriber needs a pass to try another server. If all tried whenever all were late, their handshakes would keep them so.
// Each that does better elsewhere frees passesPerMove, so the whole crowd soon leaves a server that is at fault.
const (
	sparePasses, passesPerMove = 64, 8
	passEvery                  = 250 * time.Millisecond
)

// passes has an element for each that is taken.
type passes chan struct{}

// deal answers a request that is about a pass. One serves a whole connection, as one handshake does.
func (p passes) deal(request *quarryv1.SubscribeRequest, from *session.Sender) (*probe, error) {
	now := time.Now()
	switch has := now.UnixNano() < from.PassUntil.Load(); {
	case request.GetLeft() && has && !from.Left.Swap(true):
		for range passesPerMove {
			p.free()
		}
	case request.GetAsksPass() && !has:
		select {
		case p <- struct{}{}:
			from.PassUntil.Store(now.Add(merge.PassTerm).UnixNano())
			from.Left.Store(false)
		default:
			return nil, merge.ErrNoPass
		}
	}
	return &probe{resolved: 1, release: func() {}}, nil
}

func (p passes) free() {
	select {
	case <-p:
	default:
	}
}
