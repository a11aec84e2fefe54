package cores

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALongJobGivesWayOnceInAStint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var job LongJob
		times := map[time.Time]bool{}
		for range 50 {
			job.Step()
			times[job.gaveWay] = true
			time.Sleep(stint / 10)
		}
		require.Len(t, times, 5)
	})
}
