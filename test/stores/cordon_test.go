package stores

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestACordonIsNotMisledByAWrongReportAboutStoresWithClaims(t *testing.T) {
	t.Parallel()
	cordonAfterAWrongReport(harness.StartOwners(t, harness.BuildExample(t, "node"), 0).Now.Load())
}

func TestACordonIsNotMisledByAWrongReportAboutRaftStores(t *testing.T) {
	t.Parallel()
	cordonAfterAWrongReport(startRaftStores(t).Rig)
}

// cordonAfterAWrongReport has the map give every key to another store than the one with the only copy.
func cordonAfterAWrongReport(c *harness.Rig) {
	var held region.Span
	require.Eventually(c.T, func() bool {
		held, _ = c.Client.Locate(c.T.Context(), nil)
		return !held.IsGap()
	}, harness.Patience, 10*time.Millisecond)
	require.Len(c.T, held.Peers, 1)
	owner, other := held.Leader, held.Leader%3+1
	wrong := held.Clone()
	wrong.Leader, wrong.Peers, wrong.Epoch.Version = other, []uint64{other}, held.Epoch.Version+10
	c.Claim(wrong)

	harness.Fails(c.T, "the map to show", c.Aimed("store", "cordon", fmt.Sprint(owner), "--wait=10s")...)
	c.Quarry("reset-range", "--all", "--yes")
	harness.Fails(c.T, "no other peer to lead it", c.Aimed("store", "cordon", fmt.Sprint(owner))...)
}
