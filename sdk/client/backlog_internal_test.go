package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReportThatComesBackIsCoalesced(t *testing.T) {
	var b backlog
	var older, newer queued
	older.Counter, newer.Counter = 1, 2
	b.add(&older)
	inFlight := b.take(1, nil)
	b.add(&newer)
	require.Zero(t, b.coalesce(false))
	b.putBack(inFlight, true)
	require.Equal(t, 1, b.coalesce(false))
	require.Equal(t, []queued{newer}, b.peek())
}
