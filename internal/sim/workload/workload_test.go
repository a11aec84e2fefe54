package workload_test

import (
	"encoding/json"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/workload"
)

func TestBuiltInWorkloadsSurviveAWindowsEditorAndARoundTrip(t *testing.T) {
	require.Contains(t, workload.BuiltIn(), "map")
	for _, name := range workload.BuiltIn() {
		want, err := workload.Open(name)
		require.NoError(t, err)
		require.Equal(t, name, want.Name)

		text, err := os.ReadFile("workloads/" + name + ".json")
		require.NoError(t, err)
		written, err := json.Marshal(want)
		require.NoError(t, err)
		for _, text := range []string{"\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n"), string(written)} {
			got, err := workload.Parse([]byte(text))
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		`{"Seed":1}`:                    `unknown field "Seed"`,
		"{\n\"seed\":1,\n}":             "line 3",
		`[]`:                            "want an object",
		`{"cluster":{"regions":1.5}}`:   "cluster.regions: want a whole number",
		`{"cluster":{"regions":0}}`:     "cluster.regions: want 1 to",
		`{"keys":{"groups":2e4}}`:       "keys.groups: each of 20000 groups",
		`{"load":[{"kind":"get"}]}`:     "load[0].kind: want one of",
		`{"load":[{"kind":"split"}]}`:   "load[0].per_s: needed",
		`{"load":[{},{"perS":1}]}`:      `load[1]: unknown field "perS"`,
		`{"load":[{"span":[0.5,0.2]}]}`: "load[0].span: want [low, high]",

		`{"load":[{"batch":{"mean":3}}]}`:                                       `load[0].batch: unknown field "mean"`,
		`{"load":[{"batch":{"min":3}}]}`:                                        "load[0].batch: want a number,",
		`{"delivery":{"late_ms":{"median":3,"p99":2}}}`:                         "delivery.late_ms: median must",
		`{"load":[{"kind":"size","hold_ms":2}]}`:                                "load[0].hold_ms: only for write",
		`{"events":[{"do":"kill","target":"leader","takeover_ms":1}]}`:          "events[0].takeover_ms: only for",
		`{"events":[{"do":"isolate","target":"stores"}]}`:                       "events[0].target: want one of",
		`{"cluster":{"replicas":1},"events":[{"do":"wipe","target":"leader"}]}`: "events[0].do: a single replica",
		`{"load":[{"kind":"write","per_s":1,"value_bytes":1e7}]}`:               "load[0].value_bytes: want 0 to",
		`{"events":[{"do":"delay","target":"leader"}]}`:                         "events[0].delay_ms: needed",
		`{"events":[{"do":"kill","target":"leader","delay_ms":1}]}`:             "events[0].delay_ms: not for kill",
		`{"events":[{"do":"cut","target":"leader","direction":"up"}]}`:          "events[0].direction: want one of",
		`{"events":[{"do":"kill","target":"gateway"}]}`:                         "events[0].target: there is no gateway",
		`{"events":[{"do":"resize"}]}`:                                          "events[0].region_bytes: needed",
	} {
		_, err := workload.Parse([]byte(text))
		require.ErrorContains(t, err, want, text)
	}
}

func TestASlowServerExcusesNoFeed(t *testing.T) {
	w, err := workload.Parse([]byte(`{"cluster": {"feed_servers": 1}, "events": [
		{"at_s": 1, "for_s": 9, "do": "delay", "target": "replicas", "delay_ms": 5},
		{"at_s": 1, "for_s": 9, "do": "starve", "target": "follower", "stopped_fraction": 0.5}, {"at_s": 2, "for_s": 1, "do": "kill", "target": "leader"},
		{"at_s": 20, "for_s": 1, "do": "cut", "target": "feed_server", "direction": "in"}]}`))
	require.NoError(t, err)
	require.Equal(t, [][2]workload.Seconds{{20, 21}}, w.FeedOutages())
}

func TestDistsHaveTheirShape(t *testing.T) {
	rng := workload.Default().Rand("test")
	var logNormal []float64
	seen := map[int]int{}
	for range 100_000 {
		logNormal = append(logNormal, workload.LogNormal(200, 5000).Draw(rng))
		seen[workload.Uniform(1, 4).Int(rng)]++
	}
	slices.Sort(logNormal)
	require.InEpsilon(t, 200, logNormal[50_000], 0.03)
	require.InEpsilon(t, 5000, logNormal[99_000], 0.06)
	require.Equal(t, 5000, workload.LogNormal(200, 5000).IntAt(0.99))
	for value := 1; value <= 4; value++ {
		require.InEpsilon(t, 25_000, seen[value], 0.03)
	}
}

func TestZipfTakesAnyExponent(t *testing.T) {
	const ranks, draws = 10, 200_000
	rng := workload.Default().Rand("test")
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 1.5, 6} {
		zipf, seen, total := workload.NewZipf(ranks, exponent), make([]float64, ranks), 0.0
		for range draws {
			seen[zipf.Draw(rng)]++
		}
		for rank := range ranks {
			total += math.Pow(float64(rank+1), -exponent)
		}
		for rank := range ranks {
			require.InDelta(t, math.Pow(float64(rank+1), -exponent)/total, seen[rank]/draws, 0.004, "exponent %v", exponent)
		}
	}
}

func FuzzParse(f *testing.F) {
	text, err := os.ReadFile("workloads/faults.json")
	require.NoError(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if w, err := workload.Parse(text); err == nil {
			written, err := json.Marshal(w)
			require.NoError(t, err)
			_, err = workload.Parse(written)
			require.NoError(t, err)
		}
	})
}

func TestAFieldGivenTwiceIsRefused(t *testing.T) {
	_, err := workload.Parse([]byte(`{"cluster": {"stores": 6, "regions": 100, "stores": 60}}`))
	require.EqualError(t, err, `cluster: the field "stores" is there twice`)
}

func TestAHeavyLoadGetsMoreHostsUnlessThatWouldChangeIt(t *testing.T) {
	const heavy = `{"load": [{"kind": "write", "per_s": 1e6}], "cluster": {"stores": 600`
	for file, hosts := range map[string]int{
		`{}`: 8, heavy + `}}`: 20, heavy + `, "store_hosts": 8}}`: 8,
		heavy + `}, "events": [{"at_s": 1, "do": "kill", "target": "store_host"}]}`: 8,
	} {
		w, err := workload.Parse([]byte(file))
		require.NoError(t, err)
		require.Equal(t, hosts, w.HostsOnOneMachine(), file)
	}
}
