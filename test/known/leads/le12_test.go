//go:build known

package cases

import (
	"strings"
	"testing"
	"time"
)

// stoppedWhileStarting restarts one replica cleanly beside a dead one, and stops it cleanly again during that start.
func stoppedWhileStarting(t *testing.T, beforeItsFence bool) {
	k, links := newLinkedCluster(t, 3, 0)
	a, b, c := k.replicas[0], k.replicas[1], k.replicas[2]
	k.mustRun("status", "--wait", "10s")
	a.kill()
	eventually(t, "b and c serve", func() bool { return serve(b, c) })
	b.stop()
	time.Sleep(time.Second)
	term := c.status().GetTerm()

	// The delay only makes the moment easier to hit.
	links.slow(150 * time.Millisecond)
	fences := strings.Count(b.log(), "catching up")
	b.start()
	if beforeItsFence {
		eventually(t, "c has saved b's fencing term", func() bool { return c.status().GetTerm() > term })
	} else {
		eventually(t, "b and c serve", func() bool { return serve(b, c) })
	}
	links.slow(0)
	b.stop()
	t.Logf("fenced before the stop: %v", strings.Count(b.log(), "catching up") > fences)
	b.start()
	if !within(patience, func() bool { return serve(b, c) }) {
		t.Errorf("b only ever stopped cleanly, and is %s: %s", b.status().GetPhase(), b.status().GetReason())
	}
}

func TestLE12_AReplicaThatIsStoppedCleanlyWhileItStartsComesBack(t *testing.T) {
	stoppedWhileStarting(t, true)
}

// It is stopped once it serves.
func TestLE12_Control(t *testing.T) { stoppedWhileStarting(t, false) }
