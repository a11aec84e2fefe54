package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/feeds"
)

func (l *log) answers(reports ...region.Report) []wire.Exception {
	var encoder wire.ReportEncoder
	for i := range reports {
		encoder.Add(&reports[i], false)
	}
	_, exceptions, err := wire.DecodeVerdicts(l.command(Reports, encoder.Buf).Body, len(reports))
	require.NoError(l, err)
	return exceptions
}

func TestALateShortReportIsToldOfNoGapWhenAMergeFollowsIt(t *testing.T) {
	l := newLog(t)
	require.Empty(t, l.answers(report(1, "a", "b"), report(2, "b", "c", func(r *region.Report) { r.Counter = 5 })))
	late := report(2, "", "", func(r *region.Report) { r.Short, r.Counter = true, 4 })
	merged := report(1, "a", "c", func(r *region.Report) { r.Epoch.Version++ })
	require.Equal(t, []wire.Exception{{Verdict: region.SendInFull}}, l.answers(late, merged))
}

func TestALongAnswerGivesNoRegionOtherKeys(t *testing.T) {
	l := newLog(t)
	var held, late []region.Report
	for i := range uint64(100) {
		key := func(i uint64) string { return fmt.Sprintf("%03d%s", i, strings.Repeat("k", 10_000)) }
		late = append(late, report(i+1, key(i), key(i+1)))
		held = append(held, report(i+1, key(i), key(i+1), func(r *region.Report) { r.Term++ }))
	}
	require.Empty(t, l.answers(held...))
	answers := l.answers(late...)
	for i, e := range answers {
		require.True(t, e.Held.Range.Equal(held[i].Range) || e.Held.Range.Validate() != nil, "report %d", i)
	}
	require.False(t, answers[99].Held.Range.Equal(held[99].Range), "the answer has no bound")
}

func TestReplicasAgreeOnWhichFeedServersAreMissing(t *testing.T) {
	var snapshots [2][]byte
	for replica := range snapshots {
		l := newLog(t)
		for round, servers := range []int{feeds.MaxFeedServers - 24, 100} {
			for i := range servers {
				require.NoError(t, l.message(RegisterFeedServer, &quarryv1.RegisterFeedServerRequest{Address: fmt.Sprintf("feed-%d-%d:1", round, i)}))
			}
			l.serve(time.Minute)
		}
		require.Len(t, l.FeedDirectory().GetMissing(), feeds.MaxFeedServers)
		snapshots[replica] = l.snapshot()
	}
	require.Zero(t, bytes.Compare(snapshots[0], snapshots[1]))
}
