package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

func TestARouteThatLeftTheMapIsDroppedAndNotFilledInAgain(t *testing.T) {
	asking := &fill{changed: map[uint64]struct{}{}}
	rc := &RouteCache{
		capacity: 10, byStart: btree.NewBTreeG(func(a, b *region.Region) bool { return bytes.Compare(a.Range.Start, b.Range.Start) < 0 }),
		byID: map[uint64]*region.Region{}, fills: map[*fill]struct{}{asking: {}},
	}
	rc.keep(&region.Region{ID: 1})
	require.NotNil(t, rc.holder(nil))
	require.NoError(t, rc.apply(MapUpdate{Removed: []uint64{1}}))
	require.Nil(t, rc.holder(nil))
	require.Contains(t, asking.changed, uint64(1))
}
