package security

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestADeniedReportFailsAlone(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	harness.Announce(t, c.Client, harness.RegionOf(1, "", "m", 1, 10), harness.RegionOf(2, "m", "", 2, 10))
	var counter uint64
	check := func() {
		counter += 10
		answers := make(chan client.Answer, 2)
		reporter := c.Holder(security.Store).NewReporter(client.ReporterConfig{MaxDelay: time.Hour, OnAnswers: func(batch []client.Answer) {
			for _, a := range batch {
				answers <- a
			}
		}})
		defer reporter.Close()
		require.NoError(t, reporter.Heartbeat(&region.Report{Region: harness.RegionOf(2, "m", "", 2, counter+1), Counter: counter}, 0))
		require.NoError(t, reporter.Heartbeat(&region.Report{Region: harness.RegionOf(1, "", "m", 1, counter+1), Counter: counter}, 0))
		reporter.Flush()
		require.ErrorIs(t, (<-answers).Err, client.ErrDenied)
		require.NoError(t, (<-answers).Err)
		size, err := c.Client.Size(t.Context(), region.Range{})
		require.NoError(t, err)
		require.Equal(t, 10+counter+1, size.Bytes)
	}
	check()
	gateway := c.AddGateway()
	// A client goes round a gateway that is slow to answer.
	for deadline := time.Now().Add(harness.Patience); ; {
		if check(); c.HasForwarded(gateway) {
			return
		}
		require.True(t, time.Now().Before(deadline), "no client uses the gateway")
	}
}
