//go:build known

package cases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// Narrow subscribers get their changes within 250 ms, while wide ones fill a link that drops packets in place of queueing them.
func TestKF29_SometimesALinkWithoutAQueueDelaysOnlyThoseWhoFillIt(t *testing.T) {
	require.NotContains(t, fillLink(t, 30), "!subscribers[0].delivery_p99_ms")
}

// One wide subscriber leaves room. It asks only that nothing is missing, since it must pass however slow the machine is.
func TestKF29_Control(t *testing.T) { fillLink(t, 1) }

func fillLink(t *testing.T, wide int) (summary string) {
	if said, err := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "tc", "qdisc", "add", "dev", "lo", "root", "htb").CombinedOutput(); err != nil {
		t.Logf("nothing is shown, since this machine cannot limit a link of its own: %v: %s", err, said)
		return ""
	}
	dir := t.TempDir()
	workload := filepath.Join(dir, "link.json")
	require.NoError(t, os.WriteFile(workload, fmt.Appendf(nil, `{
		"name": "link", "seed": 7, "duration_s": 5, "limits": {"drain_s": 60}, "load": [{"kind": "write", "per_s": 4000, "value_bytes": 1000}],
		"cluster": {"replicas": 1, "stores": 30, "regions": 20000, "store_hosts": 2, "feed_servers": 2},
		"subscribers": [{"count": 50, "width": {"min": 1, "max": 100}, "limits": {"delivery_p99_ms": 250}}, {"count": %d, "from_s": 2, "to_s": 4}]}`, wide), 0o600))
	run := exec.CommandContext(t.Context(), "../../../experiments/waits/full-link.sh", harness.Binary)
	run.Env = append(os.Environ(), "TMPDIR="+dir, "WORKLOAD="+workload, "QUEUE=100kb")
	printed, err := run.CombinedOutput()
	require.NoError(t, err, string(printed))
	require.NotContains(t, string(printed), "!feed_")
	return string(printed)
}
