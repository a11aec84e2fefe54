package sink

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestLinesInPiecesAreTheSame(t *testing.T) {
	var changes []region.Change
	for _, text := range []string{"", "a", "0X", `,"value":"`, `,"before":"`, `\<é>"`, "\u2028", "\xff", "\n"} {
		for _, times := range []int{1, 40} {
			key, value := []byte(text), bytes.Repeat([]byte(text), times)
			for _, before := range []*region.Before{nil, {}, {Existed: true}, {Existed: true, Value: bytes.Repeat([]byte(text), 41-times)}} {
				changes = append(changes, region.Change{Key: key, Value: value, Timestamp: 7, Before: before}, region.Change{Key: key, Deleted: true, Timestamp: 8, Before: before})
			}
		}
	}
	var whole, pieced bytes.Buffer
	require.NoError(t, Format{}.writeChanges(&whole, changes))
	pieces := bufio.NewWriterSize(&pieced, 16)
	WriteInPieces(pieces, changes)
	require.NoError(t, pieces.Flush())
	require.Equal(t, whole.String(), pieced.String())
}
