package truth_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestPositionsAreHeldAgainstMarksToldInAnyOrder(t *testing.T) {
	keys, _ := oneRegion(t)
	view, rng := truth.NewView(keys), workload.Default().Rand("test")
	var all []truth.Mark
	for round := range 100 {
		marks := make([]truth.Mark, rng.IntN(4))
		for i := range marks {
			marks[i] = truth.Mark{At: time.Duration(round + rng.IntN(20)), Position: uint64(1 + round + rng.IntN(30))}
		}
		all = slices.Concat(all, marks)
		view.Learn(nil, marks, 0)
		for sent := range time.Duration(round + 21) {
			var acked uint64
			for _, mark := range all {
				if mark.At < sent {
					acked = max(acked, mark.Position)
				}
			}
			sheet := measure.NewSheet()
			view.CheckPosition(acked, sent, sheet)
			require.Empty(t, sheet.Counts)
			if acked > 0 {
				view.CheckPosition(acked-1, sent, sheet)
				require.EqualValues(t, 1, sheet.Counts[measure.WrongAnswers])
			}
		}
	}
}

func TestAnAnswerThatNeedsForgottenHistoryIsUncheckedAndNotWrong(t *testing.T) {
	keys, r := oneRegion(t)
	view, sheet := truth.NewView(keys), measure.NewSheet()
	news := truth.News{Print: truth.Print(&r), End: truth.Milestones{Acked: 5 * time.Second}}
	view.Learn(truth.Bulletin{}.With(news), []truth.Mark{{At: time.Second, Position: 1}, {At: 5 * time.Second, Position: 2}}, 0)
	check := func(horizon time.Duration) {
		view.Forget(horizon)
		view.CheckRegion(truth.Sight(keys, &r), 4*time.Second, time.Minute, sheet)
		view.CheckPosition(1, 4*time.Second, sheet)
	}
	check(4 * time.Second)
	require.Empty(t, sheet.Counts)
	check(6 * time.Second)
	require.Equal(t, map[measure.Counter]uint64{measure.Unchecked: 2}, sheet.Counts)
	view.CheckRegion(truth.Sight(keys, &r), 7*time.Second, time.Minute, sheet)
	require.EqualValues(t, 1, sheet.Counts[measure.StaleEpochLookups])
}

// BenchmarkLearnMarks is one round's marks, for a view that remembers all that it can.
func BenchmarkLearnMarks(b *testing.B) {
	keys, _ := oneRegion(b)
	view, marks := truth.NewView(keys), make([]truth.Mark, 200)
	var now time.Duration
	round := func() {
		for i := range marks {
			now += truth.MarkStep
			// Hosts are asked in turn, so a round's marks begin before the last one's end.
			marks[i] = truth.Mark{At: now - time.Duration(i%2)*50*truth.MarkStep, Position: uint64(now)}
		}
		view.Learn(nil, truth.MergeMarks(marks), 0)
		view.Forget(now - 30*time.Second)
	}
	for now < time.Minute {
		round()
	}
	for b.Loop() {
		round()
	}
}
