//go:build known

package cases

import (
	"context"
	"strings"
	"testing"
	"time"
)

// leaderDiesDuringARestart kills leader a, which has a write that nobody else has, around a clean restart of b.
func leaderDiesDuringARestart(t *testing.T, afterTheFence bool) {
	k, links := newLinkedCluster(t, 3, 0)
	a, b, c := k.replicas[0], k.replicas[1], k.replicas[2]
	eventually(t, "a leads", func() bool {
		output, _ := k.run("member", "transfer", "1")
		return strings.Contains(output, "Member 1 leads")
	})
	writer := k.connect(a.address)
	k.timestamp(writer)
	// So that b's seal names c as its witness.
	links.cut(a, b, true)
	b.stop()
	if !strings.Contains(b.log(), "witnesses=[3]") {
		t.Fatalf("c is not b's witness: %s", b.log())
	}
	links.cut(a, b, false)
	links.cut(a, c, true)
	ctx, cancel := context.WithTimeout(k.ctx, time.Second)
	defer cancel()
	_, _ = writer.Timestamp(ctx)
	// a answers b before c does. That both are slow only makes the moment easier to hit.
	for other, delay := range map[*process]time.Duration{a: 50 * time.Millisecond, c: 80 * time.Millisecond} {
		for _, l := range links.between(b, other) {
			l.delay.Store(int64(delay))
		}
	}
	if !afterTheFence {
		a.kill()
	}
	fences := strings.Count(b.log(), "catching up")
	b.start()
	eventually(t, "b is fenced", func() bool { return strings.Count(b.log(), "catching up") > fences })
	a.kill()
	if !within(patience, func() bool { return serve(b, c) }) {
		t.Errorf("one of three is dead, and b restarted cleanly; it is %s: %s\nc is %s", b.status().GetPhase(), b.status().GetReason(), c.status().GetPhase())
	}
}

func TestLE20_ACleanRestartOutlastsTheLeadersDeath(t *testing.T) { leaderDiesDuringARestart(t, true) }

// The leader dies before b starts.
func TestLE20_Control(t *testing.T) { leaderDiesDuringARestart(t, false) }
