//go:build known

package cases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Subscribers over gRPC lag by 2 s at most when both servers of a shard fall silent. Of three, any two share one.
func TestKF28_SometimesAShardOutlivesBothItsServers(t *testing.T) {
	const freeze = `{"at_s": 2, "do": "pause", "target": "feed_server", "for_s": 6}`
	require.Regexp(t, `resolved_lag_max_ms .* held`, followOverGRPC(t, freeze+","+freeze))
}

// They all run. It asks only that feeds catch up, since it must pass however slow the machine is.
func TestKF28_Control(t *testing.T) {
	require.Regexp(t, `feed_undrained .* held`, followOverGRPC(t, ""))
}

func followOverGRPC(t *testing.T, events string) (report string) {
	return simulate(t, fmt.Sprintf(`{
		"name": "silent", "seed": 7, "duration_s": 9, "limits": {"resolved_lag_max_ms": 2000},
		"cluster": {"replicas": 1, "stores": 10, "feed_servers": 3, "regions": 2000},
		"load": [{"kind": "write", "per_s": 300}], "subscribers": [{"count": 6, "protocol": "grpc"}], "events": [%s]}`, events))
}
