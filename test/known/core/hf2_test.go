//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// An owner that gives no counter is back at its first heartbeat after a reset, though two of a region that it has merged away came late.
func TestHF2_AnOwnerWithNoCounterReturnsAfterAReset(t *testing.T) { returnAfterReset(t, false, true) }

// It gives counters.
func TestHF2_ControlWithCounters(t *testing.T) { returnAfterReset(t, true, true) }

// Nothing comes late.
func TestHF2_ControlWithNothingLate(t *testing.T) { returnAfterReset(t, false, false) }

// returnAfterReset gives the late heartbeats by hand. In a Reporter, announcements pass them.
func returnAfterReset(t *testing.T, counted, late bool) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1}).Client
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	answers := make(chan client.Answer, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(all []client.Answer) { answers <- all[0] }})
	defer reporter.Close()
	between := func(start, end string) region.Range { return region.Range{Start: []byte(start), End: []byte(end)} }
	beat := func(id, version, counter uint64, keys region.Range) region.Verdict {
		report := region.Report{Region: region.Region{ID: id, Range: keys, Epoch: region.Epoch{Version: version}, Term: 1, Leader: 1, Peers: []uint64{1}}}
		if counted {
			report.Counter = counter
		}
		require.NoError(t, reporter.Heartbeat(&report, 0))
		select {
		case answer := <-answers:
			require.NoError(t, answer.Err)
			return answer.Verdict
		case <-time.After(harness.Patience):
			t.Fatal("no answer")
			return 0
		}
	}
	beat(1, 1, 1, between("a", "m"))
	beat(2, 1, 1, between("m", "z"))
	beat(1, 2, 2, between("a", "z"))
	_, _, err := c.ResetRange(t.Context(), between("a", "z"))
	require.NoError(t, err)
	if late {
		beat(2, 1, 2, between("m", "z"))
		beat(2, 1, 3, between("m", "z"))
	}
	require.Equal(t, region.Saved, beat(1, 2, 3, between("a", "z")), "the owner's next heartbeat")
}
