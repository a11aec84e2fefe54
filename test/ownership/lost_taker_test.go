package ownership

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestALostTakerExpiresOnlyTheFeedsOfARegionThatReachedIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lostAt harness.MoveStep
		want   error
	}{"it never came": {harness.TakerBeforeParcel, nil}, "only the receipt was lost": {harness.TakerBeforeReceipt, client.ErrExpired}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
			o.Split("x", "m")
			o.Move("a", 2)
			before := o.Put("kept")
			o.BeginMove("x", 2, c.lostAt)
			o.Await("the taker to confirm a write to its own region", func() bool {
				status, _ := o.Request(http.DefaultClient, http.MethodPut, 2, "/keys/a", "meanwhile")
				return status == http.StatusOK
			})
			o.Kill(2)
			o.GiveUp(2)
			o.Survey()
			o.RequireValue("x", "kept")
			o.Put("after")
			require.ErrorIs(t, o.Replay(before), c.want)
		})
	}
}
