package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// A batch that names its leader in every report takes the long path.
func TestBeatsAreAnsweredAndSavedAsOtherReportsAre(t *testing.T) {
	short, long, rng := newLog(t), newLog(t), rand.New(rand.NewPCG(1, 2))
	regions := make([]region.Report, 80)
	for i := range regions {
		regions[i] = report(uint64(i+1), strconv.Itoa(100+i), strconv.Itoa(101+i))
		short.announce(regions[i])
		long.announce(regions[i])
	}
	for round := range uint64(60) {
		var together, apart []byte
		for range 1 + rng.IntN(6) {
			var groups [][]region.Report
			var named []byte
			leader := []uint64{1, 1, 1, 1, 1, 2, 3, 99}[rng.IntN(8)]
			for range 2 + rng.IntN(100) {
				r := regions[rng.IntN(len(regions))]
				r.Short, r.Leader, r.Term, r.Counter, r.Bytes = true, leader, round/20, round+rng.Uint64N(3), rng.Uint64N(1<<(10+rng.IntN(24)))
				if numbers := []*uint64{&r.ID, &r.Epoch.Version, &r.Epoch.ConfVer, &r.Keys}; rng.IntN(10) == 0 {
					*numbers[rng.IntN(len(numbers))]++
				}
				one, _ := encode([]region.Report{r})
				groups, named = append(groups, []region.Report{r}), append(named, one...)
			}
			body, _ := encode(groups...)
			together, apart = AppendCommand(together, Reports, body), AppendCommand(apart, Reports, named)
		}
		apply := func(l *log, entry []byte) string {
			l.position++
			Stamp(entry, Newest, l.now+int64(round))
			results, err := l.Apply(l.position, entry, true)
			require.NoError(t, err)
			return fmt.Sprint(results, l.ReportCount(), string(l.snapshot()))
		}
		require.Equal(t, apply(long, apart), apply(short, together))
		require.Empty(t, long.beats)
		require.Empty(t, short.batch.Reports)
	}
}

// Later entries change, merge and forget the regions before the answers are completed.
func TestPostponedAnswersAreThoseOfTheirEntry(t *testing.T) {
	late, prompt, rng := newLog(t), newLog(t), rand.New(rand.NewPCG(3, 4))
	late.Postpones = true
	regions := make([]region.Report, 200)
	announce := func(term uint64) {
		for i := range regions {
			regions[i] = report(uint64(i+1), strconv.Itoa(100+i), strconv.Itoa(101+i), func(r *region.Report) { r.Term = term })
			late.announce(regions[i])
			prompt.announce(regions[i])
		}
	}
	announce(5)
	var entry []byte
	for command := range 12 {
		var groups [][]region.Report
		for range 50 {
			r := regions[rng.IntN(len(regions))]
			r.Short, r.Term, r.Counter, r.ID = true, 4+rng.Uint64N(5)/4, uint64(10+command), r.ID+1000*(rng.Uint64N(9)/8)
			groups = append(groups, []region.Report{r})
		}
		if command == 7 {
			groups[0][0].Term, groups[0][0].Epoch.ConfVer, groups[0][0].Counter = 5, regions[0].Epoch.ConfVer, 10+7
			groups[1][0] = groups[0][0]
			groups[1][0].Bytes++
		}
		body, _ := encode(groups...)
		entry = AppendCommand(entry, Reports, body)
	}
	Stamp(entry, Newest, late.now)
	apply := func(l *log) []Result {
		l.position++
		results, err := l.Apply(l.position, entry, true)
		require.NoError(t, err)
		results = slices.Clone(results)
		for i := range results {
			results[i].Body = slices.Clone(results[i].Body)
		}
		return results
	}
	got, want := apply(late), apply(prompt)
	require.Nil(t, got[0].rest)
	require.Nil(t, got[7].rest, "it has an invalid beat")
	require.NotNil(t, got[11].rest)
	announce(6)
	late.announce(report(1, "100", "200", func(r *region.Report) { r.Epoch.Version++ }))
	for i := range got {
		got[i].Complete()
	}
	require.Equal(t, want, got)
}
