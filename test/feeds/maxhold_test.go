package feeds

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestAnIdleSubscriptionIsNamedAndThenLosesItsHistory(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, t.TempDir(), 1)
	require.Contains(t, c.Typed("subscription retention 1s"), "falls 72h0m0s behind")
	const name = "pin `quarry x`"
	c.Quarry("subscription", "create", name, "--ttl=87600h")
	held := func() client.NamedSubscription {
		s, err := c.Client.Subscription(t.Context(), name)
		require.NoError(t, err)
		return s
	}
	written := store.Put([]byte("value"), []byte("key"))

	// The limit follows the checkpoint's age, so that the warning lasts however slow this test is.
	warn := func() {
		age := held().Held
		_ = c.Client.SetMaxHold(t.Context(), max(2*age, age+4*time.Second), false)
	}
	await := func(what string, shown func() string) {
		t.Helper()
		for deadline := time.Now().Add(harness.Patience); ; time.Sleep(50 * time.Millisecond) {
			if held().HistoryExpired { // This process stood still for the whole notice.
				c.Quarry("subscription", "drop", name)
				c.Quarry("subscription", "create", name, "--ttl=87600h")
				written = store.Put([]byte("value"), []byte("key"))
			}
			warn()
			text := shown()
			if strings.Contains(text, what) {
				return
			}
			require.True(t, time.Now().Before(deadline), "%s is not in:\n%s", what, text)
		}
	}
	page := func(path string) func() string {
		return func() string { _, body := harness.Get(t, nil, "http://"+c.Replicas[0].HTTPAddr+path); return body }
	}
	await(`The subscription "pin \x60quarry x\x60" is`, func() string { return c.Typed("status") })
	await("It loses its history in", page("/overview"))
	await(`quarry_subscription_hold_ratio{subscription="`+name+`"} 0.5`, page("/metrics"))
	await("would lose their history at once", func() string {
		_, _, refused := harness.Run(t, c.Aimed("subscription", "retention", "--max-hold=1s")...)
		return refused
	})

	require.NoError(t, c.Client.SetMaxHold(t.Context(), held().Held+2*time.Second, true))
	waitForRetention(c, written)
	require.True(t, held().HistoryExpired)
	require.NotContains(t, c.Typed("status"), "The subscription")
	c.AwaitStatus(`that they need are gone: 1, such as "pin \\x60quarry x\\x60"`)
	// Until the feed server has read the point, it serves what its log still has.
	require.Eventually(t, func() bool {
		feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: written - 1})
		if err == nil {
			_ = feed.Close()
		}
		return errors.Is(err, client.ErrExpired)
	}, harness.Patience, 50*time.Millisecond)
	c.Refuses("expired", "watch", "--name", name, "--consume")
}
