package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestFlagsThatCanOnlyBeSlips(t *testing.T) {
	endpoints := "--endpoints=" + replicatest.Start(t, 1).Endpoints[0]
	for cause, args := range map[string][]string{
		`--store: "0" is not a whole number from 1`:    {"scan", "--store=0"},
		`--limit: "0" is not a whole number from 1`:    {"lag", "--limit=0"},
		`"65536" is not a whole number from 1 to 65,5`: {"largest", "--limit=65536"},
		`--drain: "0" is not`:                          {"rebalance", "--drain=1,0"},
		"--silence: the time must be above 0":          {"rebalance", "--silence=0"},
		"--timeout: the time must be above 0":          {"size", "--timeout=0"},
		"longer than any cluster has run":              {"scan", "--silent=900000h"},
		"--prefix is given twice":                      {"size", "--prefix=a", "--prefix=b"},
		"the map has no region 10\n":                   {"locate", "--region=010"},
	} {
		code, output := run(t, append(args, endpoints)...)
		require.NotZero(t, code, cause)
		require.Contains(t, output, cause)
	}
	require.ErrorContains(t, (&metaCmd{PeerVia: map[uint64]string{2: "proxy"}}).Validate(), "not HOST:PORT")
}

func TestASettingMeansWhatIsWrittenOrIsRefused(t *testing.T) {
	endpoints := "--endpoints=" + replicatest.Start(t, 1).Endpoints[0]
	for text, want := range map[string]string{
		`prefix = 0x61`:            "must be in quotes",
		`from = 1.10`:              "must be in quotes",
		`to = 2027-01-31`:          "must be in quotes",
		`tls = false`:              "must be in quotes",
		`prefix = ["a", "b"]`:      "one value, not a list",
		"[[prefix]]\na = 1":        "is a table",
		`config = "other.toml"`:    "no meaning in a config file",
		`limit = -1`:               "not a whole number",
		`limit = 1.5`:              "not a whole number",
		"from = '0x62'\nto = 'a'":  `its start "b" is after`,
		"limit = 1e9\ngaps = true": "(start)",
	} {
		_, output := run(t, "scan", endpoints, "--config", writeConfig(t, text))
		require.Contains(t, output, want, text)
	}
}
