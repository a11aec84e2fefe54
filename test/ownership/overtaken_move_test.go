package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestARegionThatAnotherOvertookOnItsWayToALostTakerKeepsItsFeeds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		arrives bool
		want    error
	}{"it never came": {false, nil}, "it came last, and its receipt was lost": {true, client.ErrExpired}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
			o.Split("x", "m")
			o.Move("a", 3)
			before := o.Put("kept")
			o.BeginMove("x", 2, harness.TakerBeforeParcel)
			o.Kill(1)
			o.Kill(2)
			o.StartNode(2)
			o.Move("a", 2)
			if c.arrives {
				taken := o.Intercept(2, harness.TakerBeforeReceipt)
				o.StartNode(1)
				o.Await("the region to arrive", func() bool {
					select {
					case <-taken:
						return true
					default:
						return false
					}
				})
				o.Kill(2)
			} else {
				o.Kill(2)
				o.StartNode(1)
			}
			o.GiveUp(2)
			o.Survey()
			o.RequireValue("x", "kept")
			o.Put("after")
			require.ErrorIs(t, o.Replay(before), c.want)
		})
	}
}
