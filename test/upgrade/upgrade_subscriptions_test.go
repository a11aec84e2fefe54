//go:build upgrade

package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// The sink is upgraded before the servers, or after them, when the old one may still be running.
func TestUpgradeKeepsASubscriptionsPlaceAndSendsNoNewContents(t *testing.T) {
	t.Parallel()
	released := lastRelease.build(t)
	for _, parts := range []string{"--parts=0", "--split-at=m"} {
		for _, order := range []string{"sink first", "servers first", "beside the old"} {
			t.Run(parts+", "+order, func(t *testing.T) {
				t.Parallel()
				c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Binary: released})
				_, err := c.StartFeed()
				require.NoError(t, err)
				store := c.StartNode(1)
				store.Lead(storefeed.Handover{}, 1)
				var truth []region.Change
				write := func(keys ...string) region.Timestamp {
					for _, key := range keys {
						truth = append(truth, region.Change{Key: []byte(key), Value: []byte("v"), Timestamp: store.Put([]byte("v"), []byte(key))})
					}
					return truth[len(truth)-1].Timestamp
				}
				write("contents")
				c.Quarry("subscription", "create", "out", "--contents", parts)
				to := harness.ToWebhook(t, func([]byte) int { return http.StatusOK })
				old := harness.Command(t, "", released, c.Aimed(append([]string{"sink", "out", "--resolved-every=50ms"}, to.Flags...)...)...)
				require.NoError(t, old.Start())
				steps := []func(){
					func() {
						if order != "beside the old" {
							require.NoError(t, old.Cancel())
							_ = old.Wait()
						}
						running := c.StartSink(to)
						if parts != "--parts=0" {
							c.AwaitPart(running)
						} else if order == "beside the old" {
							require.Error(t, old.Wait(), "it has been replaced")
						}
					},
					func() {
						for _, p := range c.Processes() {
							p.Stop()
							p.SetBinary(harness.Binary)
							require.NoError(t, p.Start())
						}
						c.AwaitLoneVoter(c.Replicas[0])
					},
				}
				if order != "sink first" {
					steps[0], steps[1] = steps[1], steps[0]
				}
				for _, step := range steps {
					to.AwaitMarkers(t, write("a", "z"))
					step()
				}
				arrived, marked := to.AwaitMarkers(t, write("a", "z")), false
				to.Check(t, arrived, truth)
				for _, a := range arrived[0] {
					marked = marked || a.Resolved != 0
					require.False(t, marked && string(a.Key) == "contents", "the contents have come again")
				}
				_, await := c.SinkLog(append(to.Flags, "--format=debezium")...)
				await("has been sent here with --format quarry")
			})
		}
	}
}
