//go:build known

package cases

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// A dead worker's part moves within 5 s, though the replicas were away for four of those.
func TestKF32_APartLeavesADeadWorkerInTime(t *testing.T) {
	require.LessOrEqual(t, replaceWorker(t, 4*time.Second), 5*time.Second)
}

// The replicas stay. It asks only that the part moves, since it must pass however slow the machine is.
func TestKF32_Control(t *testing.T) { replaceWorker(t, 0) }

func replaceWorker(t *testing.T, away time.Duration) (took time.Duration) {
	c, _, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--parts=1")
	webhook := harness.ToWebhook(t, func([]byte) int { return http.StatusOK })
	dead := c.StartSink(webhook)
	c.AwaitPart(dead)
	spare := c.StartSink(webhook)
	require.NoError(t, dead.Process.Kill())
	died := time.Now()
	c.Replicas[0].Pause()
	time.Sleep(away)
	c.Replicas[0].Resume()
	c.AwaitPart(spare)
	return time.Since(died)
}
