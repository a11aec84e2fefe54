package frontier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// serveBeside is serve beside a store that lists its ranges, but reads none.
func (c *cluster) serveBeside(sick, ticks int, stores ...int) {
	for s := c.stores[sick]; ticks > 0; ticks-- {
		c.serve(1, stores...)
		if _, due := s.vagueToList(Urgent); due {
			c.answer(s, s.NextScan(Urgent), c.owns[sick])
		}
	}
}

func TestAnHeirThatReadsNothingHoldsUpOnlyItsOwnKeys(t *testing.T) {
	c, taken := twoOwners(t), longRanges(700)
	c.adopt(2, taken...)
	stayed := c.Watch(region.Range{Start: taken[650].End, End: taken[651].Start})
	c.serveBeside(2, 20, 0, 1)
	require.GreaterOrEqual(t, stayed.Resolved(), c.now)
	for i, keys := range taken {
		require.NotEqual(t, Ticking, c.Holders(keys, 1)[0].Cause, "range %d", i)
	}
}

func TestAnHeirWithTooManyOffersDoesNotWaitForAnotherThatAttachesNone(t *testing.T) {
	c, taken := twoOwners(t), longRanges(900)
	c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: lowKeys})
	for i, keys := range taken {
		c.adopt(2+i%2, keys)
	}
	sound := c.Watch(taken[861])
	c.serveBeside(2, 20, 3)
	require.GreaterOrEqual(t, sound.Resolved(), c.now)
}
