package ownership

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// missASplit has store 2 down while its region is split. The first piece then goes to store 4 alone, which is given up.
func missASplit(t *testing.T, meanwhile ...func(*harness.Owners)) *harness.Owners {
	o := harness.StartOwners(t, harness.BuildExample(t, "raftstore"), 0)
	o.StartNode(4)
	place(o, 1, 2, 3)
	o.Kill(2)
	o.Split("a", "m")
	o.Put("kept")
	for _, step := range meanwhile {
		step(o)
	}
	placeKey(o, "a", 1, 3, 4)
	placeKey(o, "a", 4)
	for _, id := range []uint64{1, 3} {
		o.Await("a former peer to delete its copy", func() bool {
			status, state := o.Request(http.DefaultClient, http.MethodPost, id, fmt.Sprintf("/clusters/%d/stores/%d/copy", o.Client().ClusterID(), id), "a")
			return status/100 == 2 && state == ""
		})
	}
	abandon(o, 4)
	o.StartNode(2)
	return o
}

func TestAPeerThatMissedASplitCatchesUpOnTheLivePiece(t *testing.T) {
	t.Parallel()
	o := missASplit(t)
	o.Await("store 2 to catch up", func() bool { return new(o.RegionOf("x")).CaughtUp(2) })
	place(o, 2)
	o.RequireValue("x", "kept")
	require.Contains(t, o.Quarry("survey", "--give-up-keys"), "(start) .. m on store 2")
}

func TestAPeerThatMissedSplitsCatchesUpOnAPieceBeforeOneThatItHasLeft(t *testing.T) {
	t.Parallel()
	o := missASplit(t, func(o *harness.Owners) {
		o.Split("x", "y")
		placeKey(o, "y", 1, 3)
	})
	o.Await("store 2 to catch up", func() bool { return new(o.RegionOf("x")).CaughtUp(2) })
	place(o, 2)
	o.RequireValue("x", "kept")
	require.Contains(t, o.Quarry("survey", "--give-up-keys"), "(start) .. m on store 2")
}

func TestAPeerThatMissedASplitHidesNoLoss(t *testing.T) {
	t.Parallel()
	o := missASplit(t)
	advice := o.Quarry("survey", "--give-up-keys")
	require.Contains(t, advice, "(start) .. m on store 2")
	require.NotContains(t, advice, "made anew")

	o.StartNode(5)
	o.Quarry("store", "drain", "2")
	place(o, 1, 3, 5)
	abandon(o, 2)
	require.Contains(t, o.Quarry("survey", "--give-up-keys"), "(start) .. m goes to store")
	o.RequireValue("k00", "")
	o.RequireValue("x", "kept")
}
