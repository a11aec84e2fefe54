package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMoveThatCostsTheMajorityIsNamed(t *testing.T) {
	o := healthyCluster()
	for _, r := range o.Replicas {
		r.Status.Serving = false
	}
	o.Replicas[0].Status.Unreachable = []uint64{2, 3}
	o.Replicas[1].FoundAt, o.Replicas[1].Status.Reason = "new:1", "quarry recover"
	advice := fmt.Sprint(o.Problems())
	require.Contains(t, advice, "--peer-via 2=new:1")
	require.Contains(t, advice, "quarry member move 2 new:1")
	require.NotContains(t, advice, "quarry recover")
}
