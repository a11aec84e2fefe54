package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
)

// These are small forms of bench/feeds. Each fault lasts, or does lasting harm, so the limits tell a
// feed that gets past it from one that never does, and say nothing about speed. Each of the eight
// stores leads one region, and the first is the one in trouble.
func TestTroubleStaysInItsOwnRange(t *testing.T) {
	t.Parallel()
	const cluster = `"cluster": {"replicas": 1, "stores": 8, "regions": 8, "store_hosts": 1, `
	for name, workload := range map[string]string{
		"stores are taken over and come back": `"duration_s": 6,
			"cluster": {"replicas": 1, "stores": 6, "regions": 30000, "store_hosts": 2},
			"load": [{"kind": "write", "per_s": 200}], "subscribers": [{"count": 5, "width": 300}, {}],
			"events": [{"at_s": 1, "do": "pause", "target": "stores", "fraction": 0.3, "for_s": 3, "takeover_ms": {"min": 100, "max": 1000}}]`,
		"a large open transaction moves": cluster + `"feed_servers": 1}, "duration_s": 7,
			"load": [{"kind": "write", "per_s": 100, "span": [0.5, 1]}, {"kind": "move", "per_s": 1, "from_s": 3, "span": [0, 0.125]},
				{"kind": "write", "per_s": 10, "to_s": 2, "span": [0, 0.125], "pick": "tail", "batch": 1000, "value_bytes": 8, "hold_ms": 4000}],
			"subscribers": [{"span": [0.5, 1]}, {"span": [0, 0.125]}],
			"events": [{"at_s": 2.5, "do": "kill", "target": "stores", "span": [0, 0.125], "for_s": 0.1}]`,
		"a scan hangs": cluster + `"feed_servers": 1}, "duration_s": 9,
			"load": [{"kind": "write", "per_s": 100}], "subscribers": [{"span": [0.5, 1], "limits": {"converge_s": 6}}, {"span": [0, 0.125]}],
			"events": [{"at_s": 0.5, "do": "slow", "target": "history", "span": [0, 0.125], "call_ms": 60000},
				{"at_s": 1, "do": "kill", "target": "stores", "span": [0, 0.125], "takeover_ms": 10}]`,
		"the capturer dies while a range is held": cluster + `"feed_servers": 2}, "duration_s": 10,
			"load": [{"kind": "write", "per_s": 200, "span": [0.5, 1], "value_bytes": 10000}, {"kind": "write", "per_s": 20, "to_s": 0.5, "span": [0, 0.125], "hold_ms": 9500}],
			"subscribers": [{"span": [0.5, 1]}, {"span": [0, 0.125]}],
			"events": [{"at_s": 9, "do": "kill", "target": "capturer", "span": [0, 0.125]}], "limits": {"history_mib": 10}`,
		"the capturer freezes": cluster + `"feed_servers": 2}, "duration_s": 9,
			"load": [{"kind": "write", "per_s": 100}], "subscribers": [{"count": 8, "width": 1}, {"count": 2}, {"count": 2, "protocol": "grpc"}],
			"events": [{"at_s": 1, "do": "pause", "target": "capturer"}], "limits": {"converge_s": 6}`,
		"the capturer is cut off from the stores": cluster + `"feed_servers": 2}, "duration_s": 9,
			"load": [{"kind": "write", "per_s": 100}], "subscribers": [{"count": 8, "width": 1}, {"count": 2}, {"count": 2, "protocol": "grpc"}],
			"events": [{"at_s": 1, "do": "isolate", "target": "capturer"}], "limits": {"converge_s": 6}`,
		"readers of the past wait for a dead store": cluster + `"feed_servers": 1}, "duration_s": 11,
			"load": [{"kind": "write", "per_s": 100}],
			"subscribers": [{"count": 8, "span": [0, 0.125], "from_s": 2.5, "rewind_s": 2, "contents": true},
				{"span": [0.5, 1], "from_s": 3, "rewind_s": 1, "contents": true, "limits": {"converge_s": 6}}],
			"events": [{"at_s": 2, "do": "kill", "target": "stores", "span": [0, 0.125]}]`,
		"a store and a transaction outlast retention": cluster + `"feed_servers": 2, "retention_s": 1}, "duration_s": 9,
			"load": [{"kind": "write", "per_s": 200}, {"kind": "write", "per_s": 20, "to_s": 0.5, "span": [0.125, 0.25], "hold_ms": 8000}],
			"subscribers": [{"count": 8, "width": 1}, {}],
			"events": [{"at_s": 1, "do": "kill", "target": "stores", "span": [0, 0.125], "for_s": 6}]`,
		"a store outlasts retention's wait too": cluster + `"feed_servers": 2, "retention_s": 1, "retention_wait_s": 3}, "duration_s": 10,
			"load": [{"kind": "write", "per_s": 200}], "subscribers": [{"span": [0.5, 1]}, {"span": [0, 0.125], "may_expire": true}],
			"events": [{"at_s": 1, "do": "kill", "target": "stores", "span": [0, 0.125], "for_s": 8}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome, said := simRun(t.Context(), t, "{"+workload+"}")
			requireHeld(t, outcome, said)
			require.NotZero(t, outcome.Checked[measure.CheckedChanges], said)
			if name == "stores are taken over and come back" {
				require.Positive(t, outcome.Events[0].LastTakeoverS, said)
				require.LessOrEqual(t, outcome.Events[0].TakeoversLateS, outcome.Events[0].LastTakeoverS, said)
			}
		})
	}
}
