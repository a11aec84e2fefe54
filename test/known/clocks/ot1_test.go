//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

func TestOT1_ARestartOfAllBesideASlowClockLosesNoTime(t *testing.T) { restartBeside(t, time.Hour) }
func TestOT1_Control(t *testing.T)                                  { restartBeside(t, 0) }

func restartBeside(t *testing.T, slowBy time.Duration) {
	clock := clockshim.New(t, 1)[0]
	c := start(t, localcluster.Config{Binary: harness.Binary})
	for _, i := range []int{2, 0, 1} {
		if c.Replicas[i].Stop(); i == 2 {
			require.Eventually(t, func() bool { _, err := c.Client.Timestamp(t.Context()); return err == nil }, time.Minute, 100*time.Millisecond)
		}
	}
	time.Sleep(6 * time.Second)
	clock.Step(-slowBy)
	c.Replicas[0].AddEnv(clock.Env...)
	for _, p := range c.Replicas[:2] {
		require.NoError(t, p.Start())
	}
	(&harness.Rig{Cluster: c, T: t}).VouchFor(c.Replicas[:2]...)
	var behind time.Duration
	require.Eventually(t, func() bool {
		asked := time.Now()
		now, err := c.Client.Timestamp(t.Context())
		behind = asked.Sub(now.Time())
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	require.Less(t, behind, 3*time.Second)
}
