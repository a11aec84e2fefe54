//go:build known

package cases

import "testing"

// fourOfFive stops five replicas cleanly, one at a time, and starts four of them.
func fourOfFive(t *testing.T, restartBetween bool) {
	k := newCluster(t, 5)
	a, b, c, d, e := k.replicas[0], k.replicas[1], k.replicas[2], k.replicas[3], k.replicas[4]
	e.stop()
	if restartBetween {
		a.stop()
		a.start()
	}
	k.mustServe("with four of five", a, b, c, d)
	for _, r := range []*replica{a, b, c, d} {
		r.stop()
	}
	for _, r := range []*replica{a, b, c, e} {
		r.start()
	}
	k.mustServe("from four of five that stopped cleanly", a, b, c, e)
}

func TestCO7_AnyFourOfFiveGoOnThoughOneRestartedAfterTheFirstStop(t *testing.T) { fourOfFive(t, true) }

func TestCO7_Control(t *testing.T) { fourOfFive(t, false) }
