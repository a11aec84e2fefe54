package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestASurgeLastsExactlyAsLongAsItsWorkloadSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, err := workload.Parse([]byte(`{"duration_s": 6, "events": [{"at_s": 0.5, "do": "surge", "factor": 50, "for_s": 3}]}`))
		require.NoError(t, err)
		d := newDirector(newRun(t.Context(), Config{Workload: w, Progress: func(string) {}}))
		d.result.Schedule = measure.NewSchedule(w, 0)
		go func() { assert.NoError(t, d.bringOnEvents()) }()
		activeAt := func(at time.Duration) int {
			d.sleepUntil(t.Context(), at)
			synctest.Wait()
			d.workersMu.Lock()
			defer d.workersMu.Unlock()
			return len(d.active)
		}
		const from, to = 500 * time.Millisecond, 3500 * time.Millisecond
		require.Equal(t, []int{0, 1, 1, 0}, []int{activeAt(from - 1), activeAt(from), activeAt(to - 1), activeAt(to)})
	})
}
