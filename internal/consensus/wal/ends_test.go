package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk"
)

func TestACopyOfACrashedLogThatBrokeOffIsDamaged(t *testing.T) {
	for _, writes := range []int{1, 4, 30} {
		s := newSubject(t, 1)
		for range writes {
			s.mustWrite(0, 2)
		}
		last := s.log.current()
		for length := int64(100); length < last.end; length += 50 {
			copied := s.disk.Copy()
			file, err := copied.Open(last.name)
			require.NoError(t, err)
			require.NoError(t, file.Truncate(length))
			_, _, err = OpenReadOnly(copied, Position{}, Mark{})
			require.ErrorIs(t, err, ErrShort, "%d of %d bytes", length, last.end)
		}
	}
}

func TestACopyOfACrashedLogThatLacksItsLastFilesIsDamaged(t *testing.T) {
	s := newSubject(t, 1)
	for range 3 {
		s.reopen()
		for range 10 {
			s.mustWrite(0, 2)
		}
		require.NoError(t, s.log.Prepare(disk.Unpaced))
	}
	copied := s.disk.Copy()
	_, _, err := OpenReadOnly(copied, Position{}, Mark{})
	require.NoError(t, err)
	for i := len(s.log.live) - 1; i > 0; i-- {
		require.NoError(t, copied.Remove(s.log.live[i].name))
		_, _, err = OpenReadOnly(copied, Position{}, Mark{})
		require.ErrorIs(t, err, ErrShort, "%d files", i)
	}
}
