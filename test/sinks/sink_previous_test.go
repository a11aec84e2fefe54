package sinks

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestASinkWritesPreviousValuesInEitherFormat(t *testing.T) {
	t.Parallel()
	for flags, want := range map[[2]string][]string{
		{"--diff", "quarry"}: {"<nil> <nil> one", "<nil> one two", "<nil> two <nil>"},
		// It asks for previous values by itself.
		{"", "debezium"}: {"r <nil> map[key:k value:one]", "u map[key:k value:one] map[key:k value:two]", "d map[key:k value:two] <nil>"},
	} {
		c, _, store := harness.StartFed(t, "", 1)
		store.Put([]byte("one"), []byte("k"))
		c.Typed("subscription create out --contents " + flags[0])
		store.Put([]byte("two"), []byte("k"))
		last, dir := store.Delete([]byte("k")), t.TempDir()
		c.StartSink(harness.Destination{Flags: []string{"--to", dir, "--format", flags[1]}})
		require.Eventually(t, func() bool { return c.Checkpoint() >= last }, harness.Patience, 10*time.Millisecond)
		files, err := filepath.Glob(filepath.Join(dir, "*.jsonl"))
		require.NoError(t, err)
		var got []string
		for _, name := range files {
			text, err := os.ReadFile(name)
			require.NoError(t, err)
			for line := range strings.Lines(string(text)) {
				var fields map[string]any
				require.NoError(t, json.Unmarshal([]byte(line), &fields))
				require.Contains(t, fields, "before")
				if said := fmt.Sprintf("%v %v %v", fields["op"], fields["before"], cmp.Or(fields["value"], fields["after"])); !slices.Contains(got, said) {
					got = append(got, said)
				}
			}
		}
		require.Equal(t, want, got)
	}
}
