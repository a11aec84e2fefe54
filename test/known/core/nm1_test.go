//go:build known

package cases

import (
	"syscall"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A store repeats a split, after one piece's keys were reset. That is asked for again whole, while the other piece's later heartbeat is saved.
func TestNM1_AResetOfOnePieceLeavesTheOthersReportsInOrder(t *testing.T) { repeatedSplit(t, "b") }

func TestNM1_Control(t *testing.T) { repeatedSplit(t, "x") }

func repeatedSplit(t *testing.T, reset string) {
	k := newCluster(t, 1)
	c := k.connect()
	left, right := report(1, "a", 2), report(2, "b", 2)
	left.Range.End = right.Range.Start
	k.save(c, left, right)
	answers := make(chan client.Answer, 3)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(some []client.Answer) {
		for _, answer := range some {
			answers <- answer
		}
	}})
	defer reporter.Close()
	for range 5 {
		k.mustRun("reset-range", "--prefix="+reset, "--yes")
		// For an instant, so that both messages leave before the first is answered.
		k.replicas[0].signal(syscall.SIGSTOP)
		left.Bytes++
		must(t, reporter.Announce([]region.Report{left, right}, 0))
		left.Bytes++
		must(t, reporter.Heartbeat(&left, 0))
		reporter.Flush()
		k.replicas[0].signal(syscall.SIGCONT)
		for range 3 {
			if answer := <-answers; answer.Verdict != region.Saved && answer.Verdict != region.Superseded {
				t.Fatalf("a report was refused: %+v", answer)
			}
		}
		span, err := c.Locate(t.Context(), []byte("a"))
		if must(t, err); span.Bytes != left.Bytes {
			t.Fatalf("the last size given was %d bytes, and the map has %d", left.Bytes, span.Bytes)
		}
	}
}
