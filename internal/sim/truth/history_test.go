package truth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

func savedAt(position int) truth.Milestones {
	return truth.Milestones{Sent: time.Duration(position), Acked: time.Duration(position), Position: uint64(position), Doubted: measure.Never}
}

func oneRegion(t testing.TB) (*keyspace.Map, region.Region) {
	w, err := workload.Parse([]byte(`{"cluster":{"regions":1}}`))
	require.NoError(t, err)
	keys := keyspace.New(w, 1)
	var r region.Region
	keys.Fill(&r, 0)
	return keys, r
}

// Each life of the tail overlaps every later one, so anything that goes through the pairs hangs here.
func TestALongRunOfTailSplitsToldInAnyOrder(t *testing.T) {
	const splits = 30_000
	keys, tail := oneRegion(t)
	var records []truth.Record
	for i := 1; i <= splits; i++ {
		tail.Epoch.Version++
		left, key := tail, []byte{byte(i >> 8), byte(i)}
		left.ID, left.Range.End, tail.Range.Start = uint64(i+1), key, key
		records = append(records, truth.Record{Region: left, Milestones: savedAt(i)}, truth.Record{Region: tail, Milestones: savedAt(i)})
	}
	history := truth.NewHistory(keys)
	for _, i := range workload.Default().Rand("test").Perm(len(records)) {
		history.Add(&records[i])
	}
	news := history.TakeNews()
	require.Len(t, news, len(records)+1)
	for _, n := range news {
		if version := int(n.Name.Epoch.Version); n.Name.ID == 1 && version <= splits {
			require.Equal(t, savedAt(version), n.End)
		} else {
			require.Equal(t, truth.Unsent, n.End)
		}
	}

	history.Forget(splits + 1)
	history.Add(&records[1])
	news = history.TakeNews()
	require.Len(t, news, 1)
	require.Less(t, news[0].End.Position, uint64(splits+1), "a life that was forgotten and is told again has still ended")
}

func TestGapsThatCannotHaveBeen(t *testing.T) {
	keys, right := oneRegion(t)
	right.Epoch.Version, right.Range.Start = 2, []byte("m")
	for _, c := range []struct {
		gap  truth.Gap
		want measure.Counter
	}{
		{truth.Gap{Key: []byte("a"), Floor: 1, Sent: 20, Answered: 21}, ""},
		{truth.Gap{Key: []byte("a"), Floor: 1, Sent: 5, Answered: 6}, measure.WrongAnswers},
		{truth.Gap{Key: []byte("a"), Floor: 0, Sent: 20, Answered: 21}, measure.StaleEpochLookups},
		{truth.Gap{Key: []byte("a"), Floor: 2, Sent: 20, Answered: 21}, measure.WrongAnswers},
		{truth.Gap{Key: []byte("z"), Floor: 1, Sent: 20, Answered: 21}, measure.StaleEpochLookups},
		{truth.Gap{Key: []byte("z"), Floor: 2, Sent: 20, Answered: 21}, measure.WrongAnswers},
	} {
		for _, horizon := range []time.Duration{0, 100} {
			history, sheet := truth.NewHistory(keys), measure.NewSheet()
			history.Add(&truth.Record{Region: right, Milestones: savedAt(10)})
			history.TakeNews()
			history.Forget(horizon)
			history.CheckGaps([]truth.Gap{c.gap}, 0, sheet)
			want := map[measure.Counter]uint64{c.want: 1}
			delete(want, "")
			require.Equal(t, want, sheet.Counts, "%+v", c.gap)
		}
	}
}
