package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestALongBorderGivesAShortCutBetweenTheSameNeighbours(t *testing.T) {
	long := func(text string) []byte { return []byte(text + strings.Repeat("x", region.MaxKeyBytes-len(text))) }
	shared := strings.Repeat("s", 1000)
	borders := [][]byte{nil, long("a"), long(shared + "1"), long(shared + "2"), []byte("t"), long("u"), nil}
	var pieces []region.Part
	for i, end := range borders[1:] {
		pieces = append(pieces, region.Part{Range: region.Range{Start: borders[i], End: end}})
	}
	// The last piece begins a range of its own.
	ranges := []region.Range{{End: []byte("u")}, {Start: long("u")}}
	for i, length := range []int{256, 1256, 1256, 1, region.MaxKeyBytes} {
		require.Equal(t, Key(borders[i+1][:length]), shortCut(pieces, i+1, ranges), i)
	}
}
