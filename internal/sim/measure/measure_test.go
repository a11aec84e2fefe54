package measure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestQuantilesOfMergedHistogramsErrOnlyUpwardsAndLittle(t *testing.T) {
	rng := workload.Default().Rand("test")
	var halves [2]measure.Histogram
	var waits []time.Duration
	for i := range 10_000 {
		waits = append(waits, workload.LogNormal(2, 5000).Millis(rng))
		halves[i%2].Add(waits[i], 1)
	}
	halves[0].Merge(&halves[1])
	slices.Sort(waits)
	for _, rank := range []int{625, 5000, 9375, 10_000} {
		got, want := halves[0].Quantile(float64(rank)/10_000), waits[rank-1]
		require.GreaterOrEqual(t, got, want)
		require.LessOrEqual(t, got, want+want/100+time.Microsecond)
	}
	halves[0].Add(measure.Never, 200)
	require.Equal(t, measure.Never, halves[0].Quantile(0.99))
}

func TestWorkIsFiledByDueTimeAndExcusedOnlyByItsOwnGrace(t *testing.T) {
	w, err := workload.Parse([]byte(`{"duration_s":20,"limits":{"window_s":2.5},"events":[{"at_s":10,"do":"kill","target":"leader","grace_s":2}]}`))
	require.NoError(t, err)
	const start = time.Minute
	schedule := measure.NewSchedule(w, start)
	for _, c := range []struct {
		due, ended workload.Seconds
		window     int
		excused    bool
	}{{2.4, 9.9, 0, false}, {2.6, 10.1, 1, true}, {11.9, 50, 4, true}, {12.1, 12.2, 4, false}, {27, 28, 7, false}} {
		series := measure.Series{}
		series.Record(schedule, start+c.due.Duration(), start+c.ended.Duration(), 3)
		series.Record(schedule, start-1, start+time.Second, 1)
		window := series.Sum(c.window*schedule.StepsPerWindow, (c.window+1)*schedule.StepsPerWindow)
		require.EqualValues(t, 3, window.All().Count(), c)
		require.Equal(t, c.excused, window.Excused.Count() == 3, c)
	}
}
