//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storestep"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// A write that is listed with no After, and stamped anew, is not given at the timestamp that Storage still shows.
func TestXF1_AWriteListedWithoutItsStampIsNotGivenAtIt(t *testing.T) { stampAnew(t, 0) }

// Its After gives its first timestamp.
func TestXF1_Control(t *testing.T) { stampAnew(t, 6) }

type oneChange struct {
	storefeed.Storage
	change region.Change
}

func (s oneChange) History(keys region.Range, _, _ region.Timestamp, yield func(region.Change) error) error {
	if !keys.Contains(s.change.Key) {
		return nil
	}
	return yield(s.change)
}

func stampAnew(t *testing.T, after region.Timestamp) {
	key := []byte("k")
	feed := storefeed.New(1, oneChange{change: region.Change{Key: key, Timestamp: 7}})
	require.NoError(t, feed.Adopt(storefeed.Handover{Open: []storefeed.OpenWrite{{Txn: 1, Key: key, After: after}}}))
	require.NoError(t, feed.Stamp(1, key, 9))
	scan := &storewire.Scan{Ranges: []storewire.Asked{{Purpose: storewire.Attach}}, MaxBytes: 1 << 20}
	answer, err := storestep.Scan(t.Context(), feed, scan, func() bool { return false })
	require.NoError(t, err)
	require.NotEmpty(t, answer.Parts)
	for _, part := range answer.Parts {
		require.Empty(t, part.Changes)
	}
}
