//go:build known

package cases

import "testing"

func TestCM10_CopiesThatGoToOneStoreFitTogether(t *testing.T) { copyTwoTogether(t, 20) }
func TestCM10_Control(t *testing.T)                           { copyTwoTogether(t, 10) }

func copyTwoTogether(t *testing.T, historyMiB int) {
	k, admittedMiB := withHistories(t, 2, historyMiB)
	t.Log(k.run("rebalance", "--apply", "--drain", "1"))
	if admitted := admittedMiB.Load(); admitted == 0 || admitted > roomMiB {
		t.Errorf("%d MiB are let through to a store that has %d", admitted, roomMiB)
	}
}
