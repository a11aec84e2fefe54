package sim_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryAbuserGetsItsWorkDoneAndTheChecksStayExact(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, strings.Replace(small, `"stores": 6`, `"stores": 6, "gateways": 1`, 1)+`"duration_s": 20, "limits": {"replica_peak_rss_mib": 4096}, "abusers": [
		{"kind": "scan", "batch": 100, "pause_s": 0.05}, {"kind": "scan", "batch": 100, "pause_s": 0.05, "protocol": "framed"},
		{"kind": "filtered_scan", "pause_s": 0.05}, {"kind": "cut", "pause_s": 0.05}, {"kind": "watch", "clients": 2},
		{"kind": "lookup", "batch": 100, "pause_s": 0.05}, {"kind": "lookup", "batch": 100, "pause_s": 0.05, "protocol": "gateway"},
		{"kind": "size", "pause_s": 0.05, "streams": 2}, {"kind": "size", "pause_s": 0.05, "protocol": "framed"},
		{"kind": "unread_watch"}, {"kind": "unread_lookup", "streams": 3, "batch": 1000},
		{"kind": "oversized_lookup", "batch": 16385, "pause_s": 0.5},
		{"kind": "flood", "batch": 100, "pause_s": 0.05}, {"kind": "flood", "batch": 100, "pause_s": 0.05, "protocol": "gateway", "key_bytes": 100},
		{"kind": "evict", "batch": 500, "pause_s": 0.5, "clients": 2}, {"kind": "evict", "batch": 500, "pause_s": 0.5, "protocol": "framed"},
		{"kind": "outdated", "batch": 10, "pause_s": 0.2, "clients": 2}, {"kind": "outdated", "batch": 10, "pause_s": 0.2, "protocol": "framed"}
	]}`, "--replica-cores=2", "--load-workers=1")
	requireRight(t, outcome, said)
	require.Len(t, outcome.Abusers, 18)
	for _, a := range outcome.Abusers {
		require.Positive(t, a.Pressure, said)
		if a.Kind == "oversized_lookup" {
			require.Zero(t, a.DonePerS, said)
			require.NotZero(t, a.RefusedPerS, said)
		} else {
			require.EqualValues(t, a.Clients, a.ServedClients, "%s:\n%s", a.Kind, said)
		}
	}
}

func TestAbusersThatAreAwayForMuchOfTheirTimeVoidTheRun(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, small+`"duration_s": 10, "abusers": [{"kind": "size", "protocol": "framed", "pause_s": 0.05}],
		"events": [{"at_s": 1, "do": "kill", "target": "replicas", "for_s": 8.5}]}`)
	require.Contains(t, strings.Join(outcome.VoidReasons, "\n"), "abusers[0] (size) were at work for", said)
	require.Less(t, outcome.Abusers[0].Pressure, 0.8, said)
}

func TestStoresOnPlainGRPCOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	for tick, secure := range map[string]string{"0": "--secure=false", "10": "--secure"} {
		t.Run(secure, func(t *testing.T) {
			t.Parallel()
			workload := strings.Replace(small, `"tick_ms": 50`, `"protocol": "grpc", "tick_ms": `+tick, 1)
			outcome, said := simRun(t.Context(), t, workload+`"duration_s": 3, "events": [{"at_s": 1, "do": "kill", "target": "leader", "for_s": 1}]}`, secure)
			requireRight(t, outcome, said)
			require.Equal(t, outcome.Heartbeat.OfferedPerS, outcome.Heartbeat.AnsweredPerS, said)
			require.NotZero(t, outcome.Elections)
		})
	}
}
