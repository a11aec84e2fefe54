package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/workload"
)

func TestOnlySubscribersToHotKeysNeedWorkersForTheirWrites(t *testing.T) {
	workersFor := func(cohort string) int {
		w, err := workload.Parse([]byte(`{"cluster": {"regions": 2000000}, "subscribers": [` + cohort + `],
			"load": [{"kind": "write", "per_s": 30000, "value_bytes": 200, "span": [0.5, 0.5001]}]}`))
		require.NoError(t, err)
		return suitedWorkers(w)
	}
	require.Equal(t, 1, workersFor(`{"count": 900, "width": 10000}`))
	require.InDelta(t, 18, workersFor(`{"count": 900, "width": 10000, "span": [0.5, 0.5001]}`), 1)
}
