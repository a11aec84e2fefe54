//go:build upgrade

package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestUpgradeAGroupOfSinksLosesNothingAsTheOldOnesStop(t *testing.T) {
	t.Parallel()
	released := seventhRelease.build(t)
	for name, to := range map[string]harness.Destination{
		"folder":  harness.ToFolder(t, "part-00", "part-01", "part-02"),
		"webhook": harness.ToWebhook(t, func([]byte) int { return http.StatusOK }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Binary: released})
			_, err := c.StartFeed()
			require.NoError(t, err)
			store := c.StartNode(1)
			store.Lead(storefeed.Handover{}, 1)
			c.Quarry("subscription", "create", "out", "--split-at=b", "--split-at=c")
			var old []*exec.Cmd
			for range 2 {
				cmd := harness.Command(t, "", released, c.Aimed(append([]string{"sink", "out", "--resolved-every=50ms"}, to.Flags...)...)...)
				cmd.Stderr = new(bytes.Buffer)
				require.NoError(t, cmd.Start())
				c.AwaitPart(cmd)
				old = append(old, cmd)
			}
			for _, p := range c.Processes() {
				p.Stop()
				p.SetBinary(harness.Binary)
				require.NoError(t, p.Start())
			}
			c.AwaitLoneVoter(c.Replicas[0])
			c.WaitHealthy()

			var truth []region.Change
			stopWriting := harness.InBackground(t, 10*time.Millisecond, func(context.Context) {
				key, value := []byte{'a' + byte(len(truth)%3)}, fmt.Append(nil, len(truth))
				truth = append(truth, region.Change{Key: key, Value: value, Timestamp: store.Put(value, key)})
			})
			to.AwaitMarkers(t, c.Timestamp())
			c.StartSink(to)
			for _, cmd := range old {
				require.Error(t, cmd.Wait())
				require.Contains(t, fmt.Sprint(cmd.Stderr), "if it is a sink, upgrade it")
			}
			stopWriting()
			to.Check(t, to.AwaitMarkers(t, c.Timestamp()), truth)
		})
	}
}
