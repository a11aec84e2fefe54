package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAConfirmationMovesACheckpoint(t *testing.T) {
	c, quarry := unevenStores(t)
	var serving sync.WaitGroup
	dir := t.TempDir()
	serving.Go(func() { quarry("feed", "--data", dir, "--listen=127.0.0.1:0") })
	t.Cleanup(serving.Wait)
	ends := func(cause string, args ...string) string {
		code, stdout, stderr := quarry(args...)
		require.Equal(t, cause == "", code == 0, "%q: %s", args, stderr)
		require.Contains(t, stderr, cause)
		return stdout
	}
	watch := func(args ...string) (keys []string, receipt string) {
		now, err := c.Timestamp(t.Context())
		require.NoError(t, err)
		for text := range strings.Lines(ends("", append([]string{"watch", "--name=audit", fmt.Sprint("--until=", now), "--resolved-every=0s"}, args...)...)) {
			var line struct{ Key, Receipt string }
			require.NoError(t, json.Unmarshal([]byte(text), &line))
			receipt = line.Receipt
			if line.Key != "" {
				keys = append(keys, line.Key)
			}
		}
		return keys, receipt
	}

	ends("", "subscription", "create", "audit", "--prefix=user/")
	ends("", "put", "user/1", "Ada")
	_, first := watch("--consume")
	keys, second := watch("--consume")
	require.Equal(t, []string{"user/1"}, keys, "printing confirmed nothing")
	ends("another subscriber", "subscription", "confirm", "audit", first)

	ends("", "put", "user/2", "Bo")
	keys, none := watch()
	require.ElementsMatch(t, []string{"user/1", "user/2"}, keys)
	require.Empty(t, none)
	ends("", "subscription", "confirm", "audit", second)
	keys, third := watch("--consume")
	require.Equal(t, []string{"user/2"}, keys)

	ends("", "subscription", "drop", "audit")
	ends("", "subscription", "create", "audit", "--prefix=user/", "--after=1m")
	ends("made again", "subscription", "confirm", "audit", third)

	ends("is not a receipt", "subscription", "confirm", "audit", "471625052134572032")
	ends("at least 1s", "subscription", "create", "brief", "--ttl=0")
	ends("name is empty", "subscription", "create", " ")
	ends("not empty", "subscription", "drop", "")
	ends("--name is empty", "watch", "--name=")
	ends("needs --name", "watch", "--consume")
	ends("carry the receipts", "watch", "--name=audit", "--consume", "--changes-only")
	ends("its own range", "watch", "--name=audit", "--prefix=user/")
	ends("needs a unit", "watch", "--after=5")
	ends("Unix time", "watch", "--until=1800000000000000000")
}
