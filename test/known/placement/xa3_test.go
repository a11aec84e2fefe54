//go:build known

package cases

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Only the running planner is told to spread over racks.
func TestXA3_ADrainThatThePlannersOwnSpreadHoldsUpIsRefused(t *testing.T) { drainBesideAFullSpare(t) }

// A rule asks for the spread.
func TestXA3_Control(t *testing.T) { drainBesideAFullSpare(t, "--spread", "rack") }

// drainBesideAFullSpare has a region on stores 1 and 2. The spare in store 1's rack has no room for it.
func drainBesideAFullSpare(t *testing.T, ruleFlags ...string) {
	k := newCluster(t, 1)
	c := k.connect()
	for i, rack := range []string{"a", "b", "a", "b"} {
		id, room := uint64(i+1), []uint64{1 << 30, 1 << 30, 4 << 20, 1 << 30}[i]
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id), Labels: map[string]string{"rack": rack}}))
		go c.RunStore(k.ctx, client.StoreConfig{
			ID:       id,
			Capacity: func() (uint64, uint64, error) { return room, room, nil },
			Obey:     func(context.Context, client.Order) error { return errors.New("it moves nothing") },
		})
	}
	k.awaitOrderTakers(c, 4)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	r := region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Leader: 1, Term: 1, Peers: []uint64{1, 2}, Bytes: 8 << 20}
	require.NoError(t, reporter.Announce([]region.Report{{Region: r}}, 0))
	eventually(t, "the report is saved", func() bool { return k.at(c, "").Epoch == r.Epoch })
	k.mustRun(append([]string{"rule", "set", "default", "--all", "--peers", "2"}, ruleFlags...)...)
	planner := k.newProcess("planner", "quarry")
	planner.args = []string{"rebalance", "--apply", "--keep-running", "--spread", "rack", "--endpoints", strings.Join(k.endpoints(), ",")}
	planner.start()
	eventually(t, "the planner runs", func() bool { planners, err := c.Planners(k.ctx); return err == nil && planners.Active() })

	if said, err := k.run("store", "drain", "1"); !strings.Contains(fmt.Sprint(said, err), "such as store 3, have no room") {
		t.Errorf("the drain is not refused for want of room: %s %v\n%s", said, err, k.mustRun("rebalance", "--spread", "rack"))
	}
}
