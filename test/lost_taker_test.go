package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestALostTakerExpiresOnlyTheFeedsOfARegionThatReachedIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lostAt moveStep
		want   error
	}{"it never came": {takerBeforeParcel, nil}, "only the receipt was lost": {takerBeforeReceipt, client.ErrExpired}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOwners(t, buildExample(t, "node"), 0)
			o.split("x", "m")
			o.move("a", 2)
			before := o.put("kept")
			o.beginMove("x", 2, c.lostAt)
			o.await("the taker to confirm a write to its own region", func() bool {
				status, _ := o.request(http.DefaultClient, http.MethodPut, 2, "/keys/a", "meanwhile")
				return status == http.StatusOK
			})
			o.kill(2)
			o.giveUp(2)
			o.survey()
			o.requireValue("x", "kept")
			o.put("after")
			require.ErrorIs(t, o.replay(before), c.want)
		})
	}
}
