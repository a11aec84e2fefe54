package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStartMarksTheSegmentThatACrashLeftUnmarked(t *testing.T) {
	s := newSubject(t, 1)
	s.mustWrite(0, 2)
	_, err := s.log.beginSegment()
	require.NoError(t, err)
	require.NoError(t, s.log.write(nil))
	s.reopen()
	s.mustWrite(0, 2)
	for _, later := range s.log.live[1:] {
		require.NoError(t, s.disk.Remove(later.name))
	}
	_, _, err = OpenReadOnly(s.disk, Position{}, Mark{})
	require.ErrorIs(t, err, ErrShort)
}
