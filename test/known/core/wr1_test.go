//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
)

// On keys that were once reset, the measured report is asked for again, while the unmeasured one behind it is saved.
func TestWR1_AResetOfOtherKeysLeavesReportsInOrder(t *testing.T) { announceThenBeat(t, true) }

func TestWR1_Control(t *testing.T) { announceThenBeat(t, false) }

func announceThenBeat(t *testing.T, reset bool) {
	k := newCluster(t, 1)
	c := k.connect()
	r := report(1, "a", 1)
	k.mustRun("reset-range", "--all", "--yes")
	k.save(c, r)
	answers := make(chan client.Answer, 2)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(some []client.Answer) {
		for _, answer := range some {
			answers <- answer
		}
	}})
	defer reporter.Close()
	for range 5 {
		if reset {
			k.mustRun("reset-range", "--prefix=x", "--yes")
		}
		r.Bytes, r.Counter = r.Bytes+1, r.Counter+2
		must(t, reporter.Heartbeat(&r, 0))
		next := r
		next.Counter, next.Bytes, next.Unmeasured = r.Counter+1, 0, true
		must(t, reporter.Heartbeat(&next, 0))
		reporter.Flush()
		<-answers
		<-answers
		span, err := c.Locate(t.Context(), []byte("a"))
		if must(t, err); span.Bytes != r.Bytes {
			t.Fatalf("the last size given was %d bytes, and the map has %d", r.Bytes, span.Bytes)
		}
	}
}
