package client

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAPartOfTheNextStateIsNotMergedIntoAWholeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, whole, part := newMapUpdates(0), MapUpdate{Position: 7, Removed: []uint64{1}}, MapUpdate{Position: 7, Removed: []uint64{2}}
		require.NoError(t, q.put(t.Context(), whole))
		go func() { assert.NoError(t, q.put(t.Context(), part)) }()
		synctest.Wait()
		require.Equal(t, whole, <-q.waiting)
		require.Equal(t, part, <-q.waiting)
	})
}
