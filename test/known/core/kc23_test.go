//go:build known

package cases

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// The simulator's coordinator hears of 200,000 new leaders, each of another region, and forgets all that it can.
func TestKC23_TheCoordinatorForgetsSettledChanges(t *testing.T) { changeLeaders(t, 200_000) }

func TestKC23_Control(t *testing.T) { changeLeaders(t, 1000) }

func changeLeaders(t *testing.T, regions int) {
	const changes, round = 200_000, 1000
	w, err := workload.Parse([]byte(`{"cluster":{"regions":200000}}`))
	require.NoError(t, err)
	keys := keyspace.New(w, 1)
	history, before := truth.NewHistory(keys), liveHeap()
	for i := range changes {
		var r region.Region
		keys.Fill(&r, i%regions)
		r.Term += uint64(1 + i)
		at := time.Duration(1 + i)
		history.Add(&truth.Record{Region: r, Milestones: truth.Milestones{Sent: at, Acked: at, Position: uint64(at), Doubted: measure.Never}})
		if i%round == round-1 {
			history.TakeNews()
			history.Forget(at + 1)
		}
	}
	require.Less(t, liveHeap()-before, int64(16<<20))
	runtime.KeepAlive(history)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
