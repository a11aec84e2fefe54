package budget

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAfterAStallOnlyAFullRoomRefuses(t *testing.T) {
	var r Room
	late, cancel := context.WithTimeout(t.Context(), -time.Second)
	defer cancel()
	release, err := r.Take(late, 6, Share{"first", 8}, Share{Bytes: 10})
	require.NoError(t, err)
	_, err = r.Take(late, 6, Share{"second", 8}, Share{Bytes: 10})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	release()
	require.Empty(t, r.shares)
}
