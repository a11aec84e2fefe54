//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// What one sick store can add to the map is bounded.
func TestKB17_AStoreThatHasUsedItsAllowanceAddsNoMore(t *testing.T) {
	growAgainAfter(t, 25*time.Second)
}

// No time passes.
func TestKB17_Control(t *testing.T) { growAgainAfter(t, 0) }

// growAgainAfter has a store add regions until it is refused, and again after a pause. Long keys stand in for millions of regions.
func growAgainAfter(t *testing.T, pause time.Duration) {
	const batch = 250
	k := newPlace(t).found(1, "quarry") // It runs alone, since the replica takes 1.3 GiB.
	c := k.connect()
	must(t, c.RegisterStore(k.ctx, client.Store{ID: 1, Address: k.host + ":1"}))
	verdicts := make(chan region.Verdict, batch)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, answer := range answers {
			verdicts <- answer.Verdict
		}
	}})
	defer reporter.Close()
	border := func(i uint64) []byte { return fmt.Appendf(nil, "%09d%4000d", i, 0) }
	var regions uint64
	grow := func() (saved uint64) {
		for i := regions; i < regions+batch; i++ {
			r := region.Region{ID: i + 1, Range: region.Range{Start: border(i), End: border(i + 1)}, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}}
			must(t, reporter.Heartbeat(&region.Report{Region: r}, 0))
		}
		for range batch {
			select {
			case verdict := <-verdicts:
				if verdict == region.Saved {
					saved++
				}
			case <-k.ctx.Done():
				t.Fatalf("set-up: no verdict after %d regions", regions)
			}
		}
		regions += saved
		return saved
	}
	for grow() == batch {
	}
	time.Sleep(pause)
	// What was left of the allowance may have been just short of one.
	if full, more := regions, grow(); more > 1 {
		t.Errorf("a store that was refused at %d regions, and has merged none, adds %d more after %v", full, more, pause)
	}
}
