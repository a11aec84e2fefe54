//go:build known

package cases

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

func TestNF1_FeedsGoOnOnceALargeTransactionHasEnded(t *testing.T) {
	largeTransaction(t, envInt("COUNT", 6000), envInt("KEY", 16384), true)
}

// This one is past the limit on open writes, and nothing moves.
func TestNF1_FeedsGoOnOnceOpenWritesFitAgain(t *testing.T) { largeTransaction(t, 9000, 16384, false) }

func TestNF1_WithShorterKeys(t *testing.T) { largeTransaction(t, 550_000, 128, true) }

// In the control, the region stays where it is.
func TestNF1_Control(t *testing.T) {
	largeTransaction(t, envInt("COUNT", 6000), envInt("KEY", 16384), false)
}

func pad(s string, n int) string { return s + strings.Repeat("x", max(n-len(s), 0)) }

func envInt(name string, usual int) int {
	_, _ = fmt.Sscan(os.Getenv(name), &usual)
	return usual
}

// move hands the region of a key to another store, with its open writes.
func (w *world) move(key string, to uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.regions[w.indexOf(key)]
	h := w.nodes[r.Leader-1].Release(r.Range)
	r.Leader, r.Term, r.Epoch.ConfVer = to, r.Term+1, r.Epoch.ConfVer+1
	w.adopt(*r, h)
}

// explain logs what the operator would see.
func (c *calm) explain() {
	lag, _ := c.run("lag")
	status, _ := c.run("status")
	log, _ := os.ReadFile(c.feeds[0].log)
	c.t.Logf("%.1500s\n%s\n%s", regexp.MustCompile(`(x|  )[x ]{3,}`).ReplaceAllString(lag, "$1"), status, log[max(0, len(log)-600):])
}

func largeTransaction(t *testing.T, count, keyBytes int, moves bool) {
	c := newCalm(t, envInt("FEEDS", 1), "--memory", fmt.Sprint(envInt("MEMORY", 512), "MiB"))
	options := client.SubscribeOptions{After: c.now()}
	j := c.newJudge(options)
	c.background(func(ctx context.Context) error { return c.inGo(ctx, c.Client, options, j, noPause) })
	c.awaitNow(j)
	// The writes are begun gently, so that the feed server keeps up, and in the end they are rolled back.
	const txn = 7
	var all [][]byte
	for i := range count {
		key := []byte(pad(fmt.Sprintf("a/%07d", i), keyBytes))
		c.w.atOwner("a", func(n *node) error { return n.Begin(txn, key) })
		if all = append(all, key); i%(count/100) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	if time.Sleep(2 * time.Second); moves {
		c.w.move("a", 2)
	}
	time.Sleep(time.Duration(envInt("OPEN", 10)) * time.Second)
	for i, key := range all {
		if c.w.atOwner("a", func(n *node) error { n.Abort(txn, key); return nil }); i%(count/100) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	ended, now := time.Now(), c.put("a/last", 10)
	if !within(time.Duration(envInt("WAIT", 60))*time.Second, func() bool { return j.reached() >= now || t.Failed() }) {
		c.explain()
		t.Errorf("%v after the transaction ended, the feed is %v behind", time.Since(ended), time.Since(j.reached().Time()))
		for _, p := range c.feeds {
			p.kill()
			p.start()
		}
		t.Logf("a restart of the feed servers ends it: %v", within(patience, func() bool { return j.reached() >= now }))
	}
}
