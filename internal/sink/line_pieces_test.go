package sink

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestAValueInPiecesIsWrittenAsIfItWereWhole(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	characters := []string{"0x", "0", "X", `"`, "é", "€", "😀", "\x80", "\xe2\x82", "\n"}
	for range 20_000 {
		var value []byte
		for kinds, n := 1+rng.IntN(len(characters)), rng.IntN(30); n > 0; n-- {
			value = append(value, characters[rng.IntN(kinds)]...)
		}
		change := region.Change{Key: []byte("k"), Value: value, Before: &region.Before{Value: value, Existed: true}}
		var whole, pieced bytes.Buffer
		WriteChange(&whole, &change)
		require.NoError(t, WriteChangeFrom(&pieced, &change, func(value []byte) ([]byte, Pieces) {
			return nil, func(use func([]byte) error) error {
				for piece := range slices.Chunk(value, 8+rng.IntN(5)) {
					require.NoError(t, use(piece))
				}
				return nil
			}
		}))
		require.Equal(t, whole.String(), pieced.String())
	}
}
