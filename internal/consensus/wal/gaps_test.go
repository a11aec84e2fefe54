package wal

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatIsLeftOfALogEndsBeforeAMissingFile(t *testing.T) {
	s := newSubject(t, 1)
	for range 3 {
		s.mustWrite(0, 2)
		s.reopen()
	}
	for _, missing := range s.log.live[:len(s.log.live)-1] {
		copied := s.disk.Copy()
		require.NoError(t, copied.Remove(missing.name))
		before, err := copied.List()
		require.NoError(t, err)
		_, _, err = OpenReadOnly(copied, Position{}, Mark{})
		require.ErrorIs(t, err, ErrShort)
		log, contents, err := OpenWhatIsLeft(copied, Position{})
		require.NoError(t, err)
		require.Equal(t, missing.header.After, contents.Last)
		for i := range contents.Last.Index {
			entries, err := log.Read(i+1, i+2, math.MaxInt32)
			require.NoError(t, err)
			require.Equal(t, i+1, entries[0].GetIndex())
		}
		require.NoError(t, log.Close())
		after, err := copied.List()
		require.NoError(t, err)
		require.ElementsMatch(t, before, after)
	}
}
