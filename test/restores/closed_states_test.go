package restores

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestAClosedClusterBlamesNothingThatWaitsForIt(t *testing.T) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
	o.Refound(o.Backups[0])
	o.StartNode(1)
	require.NotContains(t, o.Quarry("stores"), "unowned")
	_, printed := o.Try("status")
	require.Contains(t, printed, "is closed")
	require.NotContains(t, printed, "FEED SERVER")
}
