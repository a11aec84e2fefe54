package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestAPeerThatDiesAfterARestoreIsNamedWithTheWayOut(t *testing.T) {
	const advice = "`quarry store remove 9 --give-up-keys`"
	problems := func(s client.Store) string {
		seen := healthyCluster()
		s.ID, s.Replicated, s.Down = 9, true, true
		seen.Stores = append(seen.Stores, Store{Store: s})
		return fmt.Sprint(seen.Problems())
	}
	require.Contains(t, problems(client.Store{Restored: true}), advice)
	require.NotContains(t, problems(client.Store{Restored: true, Awaited: true}), advice)
	require.NotContains(t, problems(client.Store{}), advice)
}
