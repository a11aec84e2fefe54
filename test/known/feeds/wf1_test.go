//go:build known

package cases

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storestep"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// A region that stays on a sound store goes on, though the heir of its neighbours cannot read those.
func TestWF1_AnHeirsFailedReadsHoldUpNoOtherStoresRegion(t *testing.T) { sickHeir(t, 16000) }

// The keys are short, so the heir's claims fit.
func TestWF1_Control(t *testing.T) { sickHeir(t, 1) }

type unreadable struct{ storefeed.Storage }

func (unreadable) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	return io.ErrUnexpectedEOF
}

func sickHeir(t *testing.T, keyBytes int) {
	f, old, _ := start(t, 1)
	heir := f.add(3)
	heir.feed = storefeed.New(3, unreadable{})
	heir.follower = storestep.Follow(heir.feed, storewire.Cursor{})
	keys := func(i int) region.Range {
		return region.Range{Start: fmt.Appendf(nil, "%04d%*s", i, keyBytes, ""), End: fmt.Appendf(nil, "%04d%*s", i+1, keyBytes, "")}
	}
	f.hear(old, heir)
	for i := range 600 {
		f.adopt(heir, old.feed.Release(keys(2*i)), 2)
	}
	f.hear(heir, old)
	stayed := f.Watch(keys(1001))
	f.hear(heir, old)
	f.Advance()
	require.Equal(t, f.now, stayed.Resolved())
}
