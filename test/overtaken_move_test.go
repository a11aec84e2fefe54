package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestARegionThatAnotherOvertookOnItsWayToALostTakerKeepsItsFeeds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		arrives bool
		want    error
	}{"it never came": {false, nil}, "it came last, and its receipt was lost": {true, client.ErrExpired}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOwners(t, buildExample(t, "node"), 0)
			o.split("x", "m")
			o.move("a", 3)
			before := o.put("kept")
			o.beginMove("x", 2, takerBeforeParcel)
			o.kill(1)
			o.kill(2)
			o.startNode(2)
			o.move("a", 2)
			if c.arrives {
				taken := o.intercept(2, takerBeforeReceipt)
				o.startNode(1)
				o.await("the region to arrive", func() bool {
					select {
					case <-taken:
						return true
					default:
						return false
					}
				})
				o.kill(2)
			} else {
				o.kill(2)
				o.startNode(1)
			}
			o.giveUp(2)
			o.survey()
			o.requireValue("x", "kept")
			o.put("after")
			require.ErrorIs(t, o.replay(before), c.want)
		})
	}
}
