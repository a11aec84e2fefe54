//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Keys in transit do not go to a store that wrongly adopts them, and hands them to itself before it has been refused.
func TestXF2_AStoreThatWasNeverRefusedProvesNoHandover(t *testing.T) { handToItself(t, false) }

// The map has been asked about it first.
func TestXF2_Control(t *testing.T) { handToItself(t, true) }

func handToItself(t *testing.T, refused bool) {
	f, leader, wrong := start(t, 1)
	leader.feed.Release(region.Range{})
	released := f.now
	f.hear(leader)
	if f.adopt(wrong, storefeed.Handover{}, 2); refused {
		f.hear(wrong)
	}
	f.adopt(wrong, wrong.feed.Release(region.Range{}), 3)
	f.hear(wrong)
	require.Equal(t, released, f.Advance())
}
