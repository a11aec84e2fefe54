//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A store that only reports its regions: it takes no timestamps, and does not call RunStore.
func reporterAcrossForce(t *testing.T, lose bool) {
	f := newForced(t)
	f.lose(lose)
	store := f.connect()
	must(t, store.RegisterStore(t.Context(), client.Store{ID: 2, Address: f.host + ":10"}))
	r := report(1, "a", 1)
	r.Leader, r.Peers = 2, []uint64{2}
	f.save(store, r)
	f.force()
	answers := make(chan client.Answer, 1)
	reporter := store.NewReporter(client.ReporterConfig{OnAnswers: func(some []client.Answer) { answers <- some[0] }})
	var answer client.Answer
	for range 15 {
		r.Counter++
		must(t, reporter.Heartbeat(&r, 0))
		if answer = <-answers; answer.Verdict == region.Saved {
			return
		}
		time.Sleep(time.Second)
	}
	t.Errorf("15 s after the recovery its heartbeats are %v: %v", answer.Verdict, answer.Err)
}

func TestTE12_AStoreThatOnlyReportsRegistersAgain(t *testing.T) { reporterAcrossForce(t, true) }
func TestTE12_Control(t *testing.T)                             { reporterAcrossForce(t, false) }
