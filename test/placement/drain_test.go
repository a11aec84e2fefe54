package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// Ten regions are on stores 1, 2 and 3, and the first is on store 4 as well. The map has gaps, so nothing says whether that is meant.
func TestADrainDropsAPeerThatItCannotReplaceOnlyIfTheirNumberIsGiven(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	reporter := startObedientStores(c, 4)
	for i := range byte(10) {
		r := region.Region{ID: uint64(i + 1), Range: region.Range{Start: []byte{i}, End: []byte{i + 1}}, Epoch: region.Epoch{Version: 1}, Leader: 2, Peers: []uint64{1, 2, 3}, Bytes: 1 << 26}
		if i == 0 {
			r.Peers = append(r.Peers, 4)
		}
		require.NoError(t, reporter.Announce([]region.Report{{Region: r}}, 0))
	}
	// until repeats a command until it has said something, and the regions with each list of peers are as many as wanted.
	until := func(line, says string, wanted map[string]int) {
		t.Helper()
		for deadline := time.Now().Add(harness.Patience); ; time.Sleep(100 * time.Millisecond) {
			_, stdout, stderr := harness.Run(t, c.Aimed(strings.Fields(line)...)...)
			found := map[string]int{}
			for span, err := range c.Client.Scan(t.Context(), region.Range{}, region.Filter{MinBytes: 1}) {
				require.NoError(t, err)
				found[fmt.Sprint(slices.Sorted(slices.Values(span.Peers)))]++
			}
			if strings.Contains(stdout+stderr, says) && maps.Equal(found, wanted) {
				return
			}
			require.True(t, time.Now().Before(deadline), "%s leaves %v:\n%s%s", line, found, stdout, stderr)
		}
	}
	until("stores", "", map[string]int{"[1 2 3 4]": 1, "[1 2 3]": 9})
	until("store drain 1", "is draining", map[string]int{"[1 2 3 4]": 1, "[1 2 3]": 9})
	until("rebalance --apply", "a drain is held up by 1 region, such as 1, where it has more peers than most, and none is dropped unless --peers", map[string]int{"[1 2 3 4]": 1, "[2 3 4]": 9})
	until("rebalance --apply --peers 3", "", map[string]int{"[2 3 4]": 10})
}
