package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClosedClusterBlamesNothingThatWaitsForIt(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "node"), 0)
	o.refound(o.backups[0])
	o.startNode(1)
	require.NotContains(t, o.quarry("stores"), "unowned")
	_, printed := o.try("status")
	require.Contains(t, printed, "is closed")
	require.NotContains(t, printed, "FEED SERVER")
}
