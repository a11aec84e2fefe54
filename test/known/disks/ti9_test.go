//go:build known

package cases

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

// One of five is dead. Replica 4 restarts, and is fenced on its two witnesses' answers, since the third is further away.
// All four then stop cleanly, before or after the next election.
func fourStop(t *testing.T, early bool) {
	k := emptyCluster(t)
	links := newLinkedCluster(k, 5)
	k.mustServe("at first", k.replicas...)
	k.replicas[0].kill()
	rest, r := k.replicas[1:], k.replicas[3]
	k.lead(2)
	links.slow(30 * time.Millisecond)
	far := k.replicas[4]
	links[[2]*replica{r, far}].delay.Store(int64(150 * time.Millisecond))
	links[[2]*replica{far, r}].delay.Store(int64(150 * time.Millisecond))
	time.Sleep(time.Second)
	r.stop()
	t.Log(r.logTail(1))
	fences := strings.Count(r.logTail(1000), "catching up")
	r.start()
	eventually(t, "it is fenced", func() bool { return strings.Count(r.logTail(1000), "catching up") > fences })
	if !early {
		k.mustServe("after one restart", rest...)
	}
	for _, r := range rest {
		r.signal(syscall.SIGTERM)
	}
	for _, r := range rest {
		<-r.exited
		t.Log(r.logTail(1))
	}
	links.slow(0)
	for _, r := range rest {
		r.start()
	}
	k.mustServe(fmt.Sprint("after clean stops; early: ", early), rest...)
}

func TestTI9_FourOfFiveGoOnAfterStopsThatFollowAFence(t *testing.T) { fourStop(t, true) }
func TestTI9_Control(t *testing.T)                                  { fourStop(t, false) }
