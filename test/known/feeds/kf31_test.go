//go:build known

package cases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Subscribers catch up within 15 s with a hot range that kept moving, under faults and on one core.
func TestKF31_SometimesFeedsOfAHotMovingRangeCatchUp(t *testing.T) {
	require.Regexp(t, `drain_s .* held`, moveHotRange(t, 30_000, onOneCore(t)...))
}

// The range is cool, and there are more cores. It asks only that they catch up, since it must pass however slow the machine is.
func TestKF31_Control(t *testing.T) {
	require.Regexp(t, `feed_undrained .* held`, moveHotRange(t, 300))
}

func moveHotRange(t *testing.T, writes int, prefix ...string) (report string) {
	return simulate(t, fmt.Sprintf(`{
		"name": "hot", "seed": 7, "duration_s": 16, "subscribers": [{"count": 6}], "limits": {"drain_s": 15},
		"cluster": {"replicas": 1, "stores": 10, "feed_servers": 3, "regions": 2000},
		"load": [
			{"kind": "write", "per_s": %d, "span": [0, 0.1], "pick": "zipf", "skew": 1},
			{"kind": "move", "per_s": %d, "span": [0, 0.1]}
		],
		"events": [
			{"at_s": 4, "do": "kill", "target": "feed_server", "for_s": 3, "grace_s": 8},
			{"at_s": 10, "do": "kill", "target": "stores", "fraction": 0.1, "for_s": 4, "takeover_ms": {"min": 500, "max": 2000}, "grace_s": 5}
		]}`, writes, writes/100), prefix...)
}
