package region

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTimestampsThatFollowTheClockGetMuchSlack(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	for lead, want := range map[time.Duration]time.Duration{-time.Hour: mostSlack, 0: mostSlack, mostSlack: mostSlack, time.Minute: leastSlack, time.Hour: leastSlack} {
		used := TimestampAt(now.Add(lead))
		require.Equal(t, want, used.Bound(now).Time().Sub(used.Time()), lead)
	}
}
