package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

func TestNoVerdictOrAgeGoesByTheObserversClock(t *testing.T) {
	t.Parallel()
	c, fast := harness.StartCluster(t, localcluster.Config{Replicas: 1}), clockshim.New(t, 1)[0]
	fast.Step(100 * time.Hour)
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	saved := make(chan struct{})
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { close(saved) }})
	defer reporter.Close()
	require.NoError(t, reporter.Announce([]region.Report{{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}}, 0))
	<-saved
	observe := func(args ...string) string {
		cmd := harness.Command(t, "", "quarry", c.Aimed(args...)...)
		cmd.Env = append(cmd.Env, fast.Env...)
		printed, _ := cmd.CombinedOutput() // After a stall, the store is rightly called silent.
		return string(printed)
	}
	for name, shows := range map[string]string{"status": "1 region", "stores": " ago", "scan": " ago"} {
		printed := observe(name)
		require.Contains(t, printed, shows)
		require.NotContains(t, printed, "100h")
	}
	require.NotContains(t, observe("scan", "--silent=1h"), " ago")
	require.NotContains(t, observe("stores", "--silent=1h"), " ago")
}
