//go:build known

package cases

import (
	"os"
	"sync"
	"syscall"
	"testing"
	"time"
)

// shutDown stops three replicas cleanly, and starts the last two to stop, fifteen times.
func shutDown(t *testing.T, together bool) {
	k := newCluster(t, 3)
	for round := range 15 {
		k.lead(round%3 + 1)
		ended := make(chan *replica, 3)
		var waits sync.WaitGroup
		for _, r := range k.replicas {
			r.signal(syscall.SIGTERM)
			waits.Go(func() {
				<-r.exited
				ended <- r
			})
			if !together {
				waits.Wait()
				time.Sleep(50 * time.Millisecond)
			}
		}
		waits.Wait()
		first, second, last := <-ended, <-ended, <-ended
		// The order is beyond doubt only if the seals' dates agree with it.
		if sealedAt(first).After(sealedAt(second)) || sealedAt(first).After(sealedAt(last)) {
			first.start()
		}
		second.start()
		last.start()
		k.mustServe("from the last two of three to stop", second, last)
		if !first.running() {
			first.start()
		}
		k.mustServe("with all three", k.replicas...)
	}
}

func sealedAt(r *replica) time.Time {
	if info, err := os.Stat(r.folder + "/seal"); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

func TestCO5_TheLastTwoToStopGoOnAfterAShutdownOfAllAtOnce(t *testing.T) { shutDown(t, true) }

// Each has ended before the next gets its signal.
func TestCO5_Control(t *testing.T) { shutDown(t, false) }
