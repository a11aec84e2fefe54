package truth_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/truth"
)

func TestABulletinCarriesEveryField(t *testing.T) {
	told := []truth.News{
		{
			Name: truth.Name{ID: 1, Epoch: region.Epoch{Version: 2, ConfVer: 3}, Term: 4}, Print: 1<<64 - 1, Store: 5, Slot: 6,
			Start: []byte("key"), Sent: -7, End: truth.Milestones{Sent: 8, Acked: 9, Position: 10, Doubted: 11},
		},
		{Slot: truth.NoSlot, Start: []byte{0}, End: truth.Unsent},
	}
	var heard []truth.News
	for n := range (truth.Bulletin{}).With(told[0]).With(told[1]).All() {
		heard = append(heard, *n)
	}
	require.Equal(t, told, heard)
}
