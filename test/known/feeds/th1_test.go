//go:build known

package cases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Feeds are current half a second after a third of the regions have been taken over, though their servers' core is full.
func TestTH1_SometimesFeedsKeepUpWithATakeover(t *testing.T) {
	require.Regexp(t, `converge_s .* held`, takeOver(t, 200_000, feedsOnOneCore(t)))
}

// There are few regions, and more cores. It asks only that feeds catch up, since it must pass however slow the machine is.
func TestTH1_Control(t *testing.T) { require.Regexp(t, `feed_undrained .* held`, takeOver(t, 2000)) }

func takeOver(t *testing.T, regions int, flags ...string) (report string) {
	return simulateWith(t, fmt.Sprintf(`{
		"name": "takeover", "seed": 7, "duration_s": 8, "subscribers": [{"count": 6}], "limits": {"converge_s": 0.5},
		"cluster": {"replicas": 1, "stores": 30, "store_hosts": 1, "feed_servers": 2, "regions": %d},
		"heartbeats": {"interval_s": 60}, "load": [{"kind": "write", "per_s": 300}],
		"events": [{"at_s": 1, "do": "pause", "target": "stores", "fraction": 0.33, "for_s": 7, "takeover_ms": {"min": 500, "max": 1000}}]}`, regions), nil, flags...)
}
