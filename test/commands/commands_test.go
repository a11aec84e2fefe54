package commands

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestReadingTheMap(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	harness.Announce(t, c.Client,
		harness.RegionOf(1, "", "b", 1, 100), harness.RegionOf(2, "b", "c\x1b[2J", 2, 400),
		harness.RegionOf(3, "m n", "\xab\xcd", 1, 300), harness.RegionOf(4, "\xab\xcd", "", 2, 200))
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 3, Address: "127.0.0.1:3", Labels: map[string]string{"zone": "\x1b[2J"}}))

	for _, test := range []struct{ command, field, want string }{
		{"locate b", "id", `"2"`},
		{"locate 0xabcd", "id", `"4"`},
		{"locate 0XABCD", "start", `"0xabcd"`},
		{"locate \xab\xcc", "id", `"3"`},
		{"locate 0x", "id", `"1"`},
		{"locate d", "gap", "true"},
		{"locate --before b", "id", `"1"`},
		{"locate --region 3", "start", `"m n"`},
		{"size", "bytes", "1000"},
		{"size --from a --to d", "inside_bytes", "400"},
		{"size --prefix b", "bytes", "400"},
		{"size --parts 2", "bytes", "500 500"},
		{"scan", "id", `"1" "2" "0" "3" "4"`},
		{"scan --limit 2", "id", `"1" "2"`},
		{"scan --store 2", "id", `"2" "4"`},
		{"scan --gaps", "end", `"m n"`},
		{"scan --silent 1h", "id", ""},
		{"scan --silent 1ms", "id", `"1" "2" "3" "4"`},
		{"largest --limit 3", "id", `"2" "3" "4"`},
		{"largest --store 1", "id", `"3" "1"`},
		{"stores", "leader_bytes", "400 600 0"},
		{"stores --after-id 1 --limit 1", "id", `"2"`},
		{"status", "regions", "4"},
	} {
		require.Equal(t, test.want, c.Column(test.field, strings.Fields(test.command)...), test.command)
	}

	for _, command := range []string{"scan", "stores", "largest"} {
		require.NotContains(t, c.Quarry(command), "\x1b", command)
	}
	_, _, hint := harness.Run(t, c.Aimed("scan", "--limit=3")...)
	require.Contains(t, hint, "--from 'm n'")

	for command, cause := range map[string]string{
		"size --from z --to a": "reversed",
		"size --parts 0":       "parts",
		"locate 0xabc":         "hex",
		"locate --region 99":   "not found",
		"locate --before a":    "not found",
	} {
		harness.Fails(t, cause, c.Aimed(strings.Fields(command)...)...)
	}
}

func TestLabelsAreSavedAsMeantOrNotAtAll(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	c.Registered(client.Store{ID: 1, Address: "127.0.0.1:1"})
	c.Quarry("store", "label", "1", "zone=z1,rack=r1", " disk = ssd ")
	c.Refuses("put a comma", "store", "label", "1", "disk=", "zone=z2 rack=r2")
	stores, err := c.Client.Stores(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string]string{"zone": "z1", "rack": "r1", "disk": "ssd"}, stores[0].Labels)
}
