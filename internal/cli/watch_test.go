package cli

import (
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
	fails("no feed server is running", "watch", "--timeout=50ms")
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
	// --until=0s stands for the start of a millisecond, which must be past the last write.
	last, err := c.Timestamp(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return time.Since(last.Time()) > time.Millisecond }, time.Minute, time.Millisecond)

	require.ElementsMatch(t, []string{"user/1=<Ada>", "user/1=", "user/2=0xff"}, watch("--prefix=user/", "--after=1m"))
	require.Equal(t, []string{"other=x", "user/2=0xff"}, watch("--contents"))
	require.Contains(t, succeeds("lag", "--prefix=user/"), "RELAYED STORES")
	require.Contains(t, succeeds("subscription", "list"), "audit")
	require.Contains(t, succeeds("subscription", "retention", "1h"), "1h0m0s")
	succeeds("subscription", "drop", "audit")
	fails("no subscription", "watch", "--name=audit")
	fails("before the retention point", "watch", "--after=0")
	fails("that long ago", "watch", "--until=5m")
	fails("is not a timestamp", "watch", "--after=yesterday")
}
