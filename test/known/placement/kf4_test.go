//go:build known

package cases

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
)

// A request is held up on its way, until its sink has been killed and the next has marked past it.
func lateRequest(t *testing.T, heedsSequence bool) {
	k, put := fedCluster(t)
	var held atomic.Bool
	var mu sync.Mutex
	var highest string
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	to := newReceiver(t, "Quarry-Subscription-Id", func(request *http.Request, key string) bool {
		if key == "held" && !held.Swap(true) {
			<-released
		}
		mu.Lock()
		defer mu.Unlock()
		sequence := request.Header.Get("Quarry-Sequence")
		highest = max(highest, sequence)
		return !heedsSequence || sequence == highest
	})
	k.mustRun("subscription", "create", "out")
	sink, written := k.startSink("sink", to.url), put("held")
	eventually(t, "the sink sends the write", held.Load)
	sink.Kill()
	sink.start()
	eventually(t, "a marker passes it", to.passed(written))
	release()
	eventually(t, "another marker comes", to.passed(put("later")))
	to.requireNoneLate(t)
}

func TestKF4_NothingFollowsItsMarkerAtAnyWebhook(t *testing.T) { lateRequest(t, false) }
func TestKF4_Control(t *testing.T)                             { lateRequest(t, true) }
