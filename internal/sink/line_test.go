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
	for _, text := range []string{"", "a", "0X", `,"value":"`, `\<é>"`, "\u2028", "\xff", "\n"} {
		for _, times := range []int{1, 40} {
			changes = append(changes, region.Change{Key: []byte(text), Value: bytes.Repeat([]byte(text), times), Timestamp: 7})
		}
	}
	var whole, pieced bytes.Buffer
	require.NoError(t, writeChanges(&whole, changes))
	pieces := bufio.NewWriterSize(&pieced, 16)
	WriteInPieces(pieces, changes)
	require.NoError(t, pieces.Flush())
	require.Equal(t, whole.String(), pieced.String())
}
