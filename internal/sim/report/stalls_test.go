package report

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
)

func TestTheWorstStallIsDescribedWithTheCountsOfAllWorkers(t *testing.T) {
	feed := Feed{Stalls: joinStalls([]measure.Stall{
		{AtS: 14, LagS: 4, Worst: "first", Waiting: map[string]int{"a": 1}},
		{AtS: 16, LagS: 5, Worst: "second", Waiting: map[string]int{"a": 2, "b": 3}},
		{AtS: 16, LagS: 6, Worst: "third", Waiting: map[string]int{"a": 5}, Servers: []string{"a is late"}},
	})}
	var text strings.Builder
	feed.writeStalls(&text)
	require.Equal(t, "\nSubscribers stood still between 14 and 16 s. At 16 s: 7 on a, 3 on b.\nFurthest behind, by 6 s: third\n  a is late\n", text.String())
}
