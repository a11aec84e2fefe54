//go:build known

package cases

import "testing"

func TestXA2_ADrainIsRefusedIfAHistoryFitsNowhere(t *testing.T) { drainAHistory(t, 40) }
func TestXA2_Control(t *testing.T)                              { drainAHistory(t, 10) }

func drainAHistory(t *testing.T, historyMiB int) {
	k, admittedMiB := withHistories(t, 1, historyMiB, true)
	_, refusal := k.run("store", "drain", "1")
	t.Log(k.run("rebalance", "--apply", "--drain", "1"))
	if accepted, fits := refusal == nil, admittedMiB.Load() > 0; accepted != fits {
		t.Errorf("the drain is accepted: %t, and its region fits: %t (%v)", accepted, fits, refusal)
	}
}
