//go:build known

package cases

import "testing"

// fourOfFive stops two replicas of five, and then the rest. Those two come back, with two of the rest.
func fourOfFive(t *testing.T, replaceBetween bool) {
	k := newCluster(t, 5)
	a, b, c, d, e := k.replicas[0], k.replicas[1], k.replicas[2], k.replicas[3], k.replicas[4]
	e.stop()
	d.stop()
	if replaceBetween {
		replaced := c
		c = k.newReplica().start()
		k.mustRun("member", "replace", "3", c.address)
		replaced.stop()
	}
	k.mustServe("with three of five", a, b, c)
	for _, r := range []*replica{a, b, c} {
		r.stop()
	}
	for _, r := range []*replica{a, b, d, e} {
		r.start()
	}
	k.mustServe("from four of five that stopped cleanly", a, b, d, e)
}

func TestCO7_AnyFourOfFiveGoOnThoughTheVotersChangedAfterTwoStops(t *testing.T) { fourOfFive(t, true) }

func TestCO7_Control(t *testing.T) { fourOfFive(t, false) }
