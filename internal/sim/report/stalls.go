package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"quarry.example/quarry/server/internal/sim/measure"
)

// joinStalls makes one of each moment's, with the counts of all processes and the words of the one that was furthest behind.
func joinStalls(all []measure.Stall) []measure.Stall {
	joined := []measure.Stall{}
	for _, stall := range slices.SortedFunc(slices.Values(all), func(a, b measure.Stall) int {
		return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(b.LagS, a.LagS))
	}) {
		waiting := stall.Waiting
		if len(joined) == 0 || joined[len(joined)-1].AtS != stall.AtS {
			stall.Waiting = map[string]int{}
			joined = append(joined, stall)
		}
		for on, count := range waiting {
			joined[len(joined)-1].Waiting[on] += count
		}
	}
	return joined
}

// writeStalls describes the worst moment. The JSON has them all.
func (f *Feed) writeStalls(w io.Writer) {
	if len(f.Stalls) == 0 {
		return
	}
	worst := slices.MaxFunc(f.Stalls, func(a, b measure.Stall) int { return cmp.Compare(a.LagS, b.LagS) })
	var waiting []string
	for _, on := range slices.Sorted(maps.Keys(worst.Waiting)) {
		waiting = append(waiting, fmt.Sprintf("%d on %s", worst.Waiting[on], on))
	}
	fmt.Fprintf(w, "\nSubscribers stood still between %s and %s s. At %s s: %s.\nFurthest behind, by %s s: %s\n  %s\n",
		Figure(f.Stalls[0].AtS), Figure(f.Stalls[len(f.Stalls)-1].AtS), Figure(worst.AtS), strings.Join(waiting, ", "),
		Figure(worst.LagS), worst.Worst, strings.Join(worst.Servers, "\n  "))
}
