package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPeerThatMissedASplitHidesNoLoss(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "raftstore"), 0)
	o.startNode(4)
	o.place(1, 2, 3)
	o.kill(2)
	o.split("a", "m")
	o.put("kept")
	o.placeKey("a", 1, 3, 4)
	o.placeKey("a", 4)
	for _, id := range []uint64{1, 3} {
		o.await("a former peer to delete its copy", func() bool {
			status, state := o.request(http.DefaultClient, http.MethodPost, id, fmt.Sprintf("/clusters/%d/stores/%d/copy", o.client().ClusterID(), id), "a")
			return status/100 == 2 && state == ""
		})
	}
	o.abandon(4)
	o.startNode(2)
	advice := o.quarry("survey", "--give-up-keys")
	require.Contains(t, advice, "(start) .. m on store 2")
	require.NotContains(t, advice, "made anew")

	o.startNode(5)
	o.quarry("store", "drain", "2")
	o.place(1, 3, 5)
	o.abandon(2)
	require.Contains(t, o.quarry("survey", "--give-up-keys"), "(start) .. m goes to store")
	o.requireValue("k00", "")
	o.requireValue("x", "kept")
}
