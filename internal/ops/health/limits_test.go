package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

func TestATenantIsToldOfJustThoseOverdueSubscriptionsThatHaveOnlyItsKeys(t *testing.T) {
	limits, err := security.NewLimits([]byte("a/"), []byte("c/"))
	require.NoError(t, err)
	both := []region.Range{keymap.Prefix([]byte("a/")), keymap.Prefix([]byte("c/"))}
	own := client.NamedSubscription{Name: "own", Range: keymap.Hull(both), Ranges: both}
	seen := Observation{Holds: Holds{Overdue: []client.NamedSubscription{own, {Name: "wider", Range: own.Range}}}}
	require.Equal(t, []client.NamedSubscription{own}, seen.Within(limits).Holds.Overdue)
	seen.Holds.Expired = seen.Holds.Overdue
	require.Equal(t, []client.NamedSubscription{own}, seen.Within(limits).Holds.Expired)
}
