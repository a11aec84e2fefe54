package storenode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestOnlyTimestampsThatFollowTheClockGetMuchSlack(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	for lead, want := range map[time.Duration]time.Duration{-time.Hour: mostSlack, 0: mostSlack, mostSlack: mostSlack, time.Minute: leastSlack, time.Hour: leastSlack} {
		used := region.TimestampAt(now.Add(lead))
		require.Equal(t, want, roundUp(used, now).Time().Sub(used.Time()), lead)
	}
}
