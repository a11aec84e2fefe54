package server_test

import (
	"slices"
	"testing"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/feed/source"
)

// neverCaughtUp is stores whose captures cannot tell how far their shard has come, until done is closed.
type neverCaughtUp struct {
	*world
	done chan struct{}
}

func (n neverCaughtUp) NewCapture(out frontier.Output) source.Capture {
	return unmeasured{n.world.NewCapture(out), n.done}
}

type unmeasured struct {
	source.Capture
	done chan struct{}
}

func (u unmeasured) Progress(region.Range, region.Timestamp, region.Timestamp, int) []frontier.Mark {
	<-u.done
	return nil
}

func TestAProxyGoesOnWhileBothItsServersCatchUpWithOtherKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	servers, others := w.settle(3)
	servers = slices.DeleteFunc(servers, func(s *feedServer) bool { return s == others[0] })
	behind := neverCaughtUp{w, make(chan struct{})}
	defer close(behind.done)
	w.begin(key(1), 10)
	for _, s := range servers {
		s.stop()
		w.serveWith(server.Config{Listen: s.address, Cluster: stoppedClock{w.client, w}, Stores: behind}).
			await("capturing", func(s *quarryv1.FeedStatusResponse) bool { return s.GetCapturedRanges() > 0 })
	}
	w.anywhere(keys(0, 1), w.start).expectAt(others[0], w.write(10, 1, 10))
}
