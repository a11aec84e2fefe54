//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// P2: a late report arrives after a reset, and before the owner's.
func TestKC10_NoLookupGivesAnOlderEpochAfterAReset(t *testing.T) { lateReport(t, true) }

func TestKC10_Control(t *testing.T) { lateReport(t, false) }

func lateReport(t *testing.T, reset bool) {
	k := newCluster(t, 1)
	c := k.connect()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: k.newAddress()}))
	if k.save(c, report(1, "a", 3)); reset {
		k.mustRun("reset-range", "--prefix=a", "--yes")
	}
	verdictOn(t, c, report(1, "a", 2))
	span, err := c.Locate(t.Context(), []byte("a"))
	if require.NoError(t, err); !span.IsGap() && span.Epoch.Version < 3 {
		t.Errorf("a lookup gives version %d, and 3 was acknowledged", span.Epoch.Version)
	}
}

func verdictOn(t *testing.T, c *client.Client, r region.Report) region.Verdict {
	verdict := make(chan region.Verdict, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdict <- answers[0].Verdict }})
	defer reporter.Close()
	require.NoError(t, reporter.Heartbeat(&r, 0))
	return <-verdict
}
