package cli

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type retention client.RetentionLimits

func (r retention) RetentionLimits(context.Context) (client.RetentionLimits, error) {
	return client.RetentionLimits(r), nil
}

func TestAnEndFromWhenTimestampsWereAheadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caughtUp := region.TimestampAt(time.Now().Add(-time.Minute))
		for _, cluster := range []retention{{RestoredAt: caughtUp}, {RestoredAt: 1, AheadUntil: caughtUp}} {
			for typed, refused := range map[string]bool{"0s": false, "30s": false, "90s": true} {
				var until ending
				require.NoError(t, until.UnmarshalText([]byte(typed)))
				_, err := until.seenFrom(t.Context(), cluster, region.TimestampAt(time.Now()))
				require.Equal(t, refused, err != nil, "%s: %v", typed, err)
			}
		}
	})
}

type timestampsAt time.Time

func (at timestampsAt) Timestamp(context.Context) (region.Timestamp, error) {
	return region.TimestampAt(time.Time(at)), nil
}

func TestAFarTimestampIsASlipOnlyIfTheClusterIsNowhereNear(t *testing.T) {
	far := time.Now().AddDate(11, 0, 0)
	var typed moment
	require.NoError(t, typed.UnmarshalText(fmt.Append(nil, uint64(region.TimestampAt(far)))))
	require.NoError(t, typed.check(t.Context(), timestampsAt(far)))
	require.ErrorContains(t, typed.check(t.Context(), timestampsAt(time.Now())), "Unix time")
}
