package consensus

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// endingSnapshot writes several steps' worth, and then ends as it is told to.
type endingSnapshot struct{ end error }

func (s endingSnapshot) WriteTo(w io.Writer) (int64, error) {
	for range 9 {
		if _, err := w.Write(make([]byte, disk.TrickleBytes/2)); err != nil {
			return 0, err
		}
	}
	return 0, s.end
}

func (endingSnapshot) Close() {}

func TestAnOverlappingSnapshotIsWholeOrFails(t *testing.T) {
	var whole bytes.Buffer
	_, err := overlappingSnapshot{endingSnapshot{}}.WriteTo(&whole)
	require.NoError(t, err)
	require.Equal(t, 9*disk.TrickleBytes/2, whole.Len())

	_, err = overlappingSnapshot{endingSnapshot{disk.ErrDamaged}}.WriteTo(io.Discard)
	require.ErrorIs(t, err, disk.ErrDamaged)
	_, err = overlappingSnapshot{endingSnapshot{io.EOF}}.WriteTo(io.Discard)
	require.ErrorIs(t, err, io.EOF)

	reader, full := io.Pipe()
	reader.CloseWithError(io.ErrShortWrite)
	_, err = overlappingSnapshot{endingSnapshot{}}.WriteTo(full)
	require.ErrorIs(t, err, io.ErrShortWrite)
}
