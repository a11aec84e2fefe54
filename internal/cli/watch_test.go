package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interrupter is an output whose first line stops the command.
type interrupter context.CancelFunc

func (stop interrupter) Write(p []byte) (int, error) {
	stop()
	return len(p), nil
}

func TestFeedCommands(t *testing.T) {
	c, quarry := unevenStores(t)
	succeeds := func(args ...string) string {
		code, stdout, stderr := quarry(args...)
		require.Zero(t, code, "%q: %s", args, stderr)
		return stdout
	}
	fails := func(cause string, args ...string) {
		code, _, stderr := quarry(args...)
		require.NotZero(t, code, args)
		require.Contains(t, stderr, cause)
	}
	watch := func(args ...string) (changes []string) {
		for text := range strings.Lines(succeeds(append([]string{"watch", "--until=0s", "--resolved-every=0s"}, args...)...)) {
			var line map[string]any
			require.NoError(t, json.Unmarshal([]byte(text), &line))
			if key, ok := line["key"].(string); ok {
				value, _ := line["value"].(string)
				changes = append(changes, key+"="+value)
			}
		}
		return changes
	}

	fails("no feed server is running", "lag")
	fails("no feed server is running", "watch", "--timeout=4s")
	fails("--advertise", "feed", "--data", t.TempDir(), "--listen=0.0.0.0:0", "--insecure")
	var serving sync.WaitGroup
	dir := t.TempDir()
	serving.Go(func() { quarry("feed", "--data", dir, "--listen=127.0.0.1:0") })
	t.Cleanup(serving.Wait)

	succeeds("subscription", "create", "audit", "--prefix=user/")
	fails("exists already", "subscription", "create", "audit", "--prefix=user/")
	succeeds("put", "user/1", "<Ada>")
	succeeds("put", "user/2", "0xFF")
	succeeds("put", "other", "x")
	succeeds("delete", "user/1")

	require.ElementsMatch(t, []string{"user/1=<Ada>", "user/1=", "user/2=0xff"}, watch("--prefix=user/", "--after=1m"))
	require.Equal(t, []string{"other=x", "user/2=0xff"}, watch("--contents"))
	before, err := c.Timestamp(t.Context())
	require.NoError(t, err)
	succeeds("put", "late", "x")
	past := succeeds("watch", "--contents", fmt.Sprint("--until=", before))
	require.Contains(t, past, "other")
	require.NotContains(t, past, "late")
	fails("that long ago", "watch", "--until=5m")
	fails("earlier than the start", "watch", "--contents", "--after=0s", "--until=5m")

	var status struct{ Replicas []struct{ Address string } }
	_, printed, _ := quarry("status", "--json")
	require.NoError(t, json.Unmarshal([]byte(printed), &status))
	interrupted, interrupt := context.WithCancel(t.Context())
	future := "--until=" + time.Now().Add(time.Hour).Format(time.RFC3339)
	var said strings.Builder
	require.Equal(t, exitFailure, Run(interrupted, []string{"watch", future, "--endpoints", status.Replicas[0].Address}, interrupter(interrupt), &said))
	require.Contains(t, said.String(), "stopped before --until")

	// This puts timestamps ahead of the clock, as a restore does.
	succeeds("raise-floors", "--time-floor", time.Now().Add(10*time.Minute).Format(time.RFC3339))
	succeeds("put", "user/3", "ahead")
	require.Contains(t, watch("--name=audit"), "user/3=ahead")
	fails("ahead of the clock", "watch", "--name=audit", "--until=1ms")

	require.Contains(t, succeeds("lag", "--prefix=user/"), "RELAYED STORES")
	require.Contains(t, succeeds("subscription", "list"), "audit")
	require.Contains(t, succeeds("subscription", "retention", "1h"), "1h0m0s")
	succeeds("subscription", "drop", "audit")
	fails("no subscription", "watch", "--name=audit")
	fails("before the retention point", "watch", "--after=0")
	fails("is not a timestamp", "watch", "--after=yesterday")
}
