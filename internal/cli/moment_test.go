package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// restoredAt is a cluster whose timestamps follow the clock again.
type restoredAt time.Time

func (restoredAt) Timestamp(context.Context) (region.Timestamp, error) {
	return region.TimestampAt(time.Now()), nil
}

func (r restoredAt) RetentionLimits(context.Context) (client.RetentionLimits, error) {
	return client.RetentionLimits{RestoredAt: region.TimestampAt(time.Time(r))}, nil
}

func TestAnEndFromWhenTimestampsWereAheadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := restoredAt(time.Now().Add(-time.Minute))
		for typed, refused := range map[string]bool{"0s": false, "30s": false, "90s": true} {
			var until ending
			require.NoError(t, until.UnmarshalText([]byte(typed)))
			_, err := until.seenFrom(t.Context(), cluster, region.TimestampAt(time.Now()))
			require.Equal(t, refused, err != nil, "%s: %v", typed, err)
		}
	})
}
