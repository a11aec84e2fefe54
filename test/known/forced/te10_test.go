//go:build known

package cases

import (
	"errors"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// restarted returns a store's second process, whose registration a forced recovery may have lost, and which has been idle since.
func restarted(t *testing.T, lose bool) (forced, *client.Client) {
	f := newForced(t)
	f.process(2, f.host+":10").Close()
	f.lose(lose)
	p := f.process(2, f.host+":10")
	f.force()
	return f, p
}

// A successor with other labels registers after the recovery. The old process asks for a timestamp before it does.
func successorAfterForce(t *testing.T, lose bool) {
	f, old := restarted(t, lose)
	next := f.connect()
	must(t, next.RegisterStore(t.Context(), client.Store{ID: 2, Address: f.host + ":10", Labels: map[string]string{"release": "2"}}))
	_, _ = stamp(old, patience)
	if _, err := stamp(next, patience); err != nil {
		t.Errorf("the last to register: %v", err)
	}
	if _, err := stamp(old, patience); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the earlier process is not fenced: %v", err)
	}
}

func TestTE10_AResumeDoesNotFenceWhoRegisteredAfterTheRecovery(t *testing.T) {
	successorAfterForce(t, true)
}
func TestTE10_Control(t *testing.T) { successorAfterForce(t, false) }

func labelAfterForce(t *testing.T, lose bool) {
	f, p := restarted(t, lose)
	f.mustRun("store", "label", "2", "zone=new")
	_, err := stamp(p, patience)
	must(t, err)
	stores, err := p.Stores(t.Context())
	if must(t, err); stores[1].Labels["zone"] != "new" {
		t.Errorf("the label that was set after the recovery is gone: %v", stores[1].Labels)
	}
}

func TestTE11_AResumeKeepsLabelsSetAfterTheRecovery(t *testing.T) { labelAfterForce(t, true) }
func TestTE11_Control(t *testing.T)                               { labelAfterForce(t, false) }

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
