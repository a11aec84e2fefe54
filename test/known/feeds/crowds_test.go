//go:build known

package cases

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// Subscribers that are admitted get their changes within 250 ms, however few cores the servers have.
func TestKF16_SometimesAServerAdmitsOnlyThoseThatItHasCoresFor(t *testing.T) {
	require.Regexp(t, `delivery_p99_ms .* held`, simulateWith(t, crowd(5000, 0, 1000), nil, starveFeeds(t)))
}

// They are few. It asks only that they catch up, since it must pass however slow the machine is.
func TestKF16_Control(t *testing.T) {
	require.Regexp(t, `feed_undrained .* held`, simulateWith(t, crowd(5, 0, 1000), nil, starveFeeds(t)))
}

// So do those of a crowd that connects with TLS all at once, and is sent next to nothing.
func TestKF30_SometimesACrowdConnectsWithTLSAtOnce(t *testing.T) {
	require.Regexp(t, `delivery_p99_ms .* held`, simulateWith(t, crowd(2000, 1, 20), []string{"env", "GOMAXPROCS=2"}, "--secure"))
}

func TestKF30_Control(t *testing.T) {
	require.Regexp(t, `feed_undrained .* held`, simulateWith(t, crowd(5, 1, 20), []string{"env", "GOMAXPROCS=2"}, "--secure"))
}

func crowd(subscribers, fromSecond, writes int) string {
	return fmt.Sprintf(`{
		"name": "crowd", "seed": 7, "duration_s": 4, "subscribers": [{"count": %d, "from_s": %d}], "limits": {"delivery_p99_ms": 250, "drain_s": 120},
		"cluster": {"replicas": 1, "stores": 4, "store_hosts": 1, "feed_servers": 2, "regions": 100}, "load": [{"kind": "write", "per_s": %d}]}`,
		subscribers, fromSecond, writes)
}

// starveFeeds returns the flag that gives all the feed servers one core, and leaves the simulator the others.
func starveFeeds(t *testing.T) string {
	script := filepath.Join(t.TempDir(), "quarry")
	require.NoError(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\n[ \"$1\" != feed ] || exec %s %[2]q \"$@\"\nexec %[2]q \"$@\"\n", strings.Join(onOneCore(t), " "), harness.Binary), 0o700))
	return "--server-binary=" + script
}
