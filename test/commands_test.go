package test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// column returns one field of each line of a command's JSON.
func (c *cluster) column(field string, args ...string) string {
	c.t.Helper()
	var values []string
	for line := range strings.Lines(c.quarry(append(args, "--json")...)) {
		var row map[string]json.RawMessage
		require.NoError(c.t, json.Unmarshal([]byte(line), &row))
		values = append(values, string(row[field]))
	}
	return strings.Join(values, " ")
}

func TestReadingTheMap(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 1})
	announce(t, c.Client,
		regionOf(1, "", "b", 1, 100), regionOf(2, "b", "c\x1b[2J", 2, 400),
		regionOf(3, "m n", "\xab\xcd", 1, 300), regionOf(4, "\xab\xcd", "", 2, 200))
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
		require.Equal(t, test.want, c.column(test.field, strings.Fields(test.command)...), test.command)
	}

	for _, command := range []string{"scan", "stores", "largest"} {
		require.NotContains(t, c.quarry(command), "\x1b", command)
	}
	_, _, hint := run(t, c.aimed("scan", "--limit=3")...)
	require.Contains(t, hint, "--from 'm n'")

	for command, cause := range map[string]string{
		"size --from z --to a": "reversed",
		"size --parts 0":       "parts",
		"locate 0xabc":         "hex",
		"locate --region 99":   "not found",
		"locate --before a":    "not found",
	} {
		fails(t, cause, c.aimed(strings.Fields(command)...)...)
	}
}
