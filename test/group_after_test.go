package test

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASinksStartMovesEveryPartOrIsRefused(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out", "--split-at=m")
	store.put(nil, []byte("a"))
	after := store.put(nil, []byte("z"))
	down := toWebhook(t, func([]byte) int { return http.StatusServiceUnavailable })
	other := c.startSink(down)
	c.awaitPart(other)
	// Its first line says either that it is sending the subscription's changes, or that it will not.
	second, await := c.sinkLog(append(down.flags, fmt.Sprint("--after=", after), "--timeout="+patience.String())...)
	if await("\n"); c.checkpoint() < after {
		await("stop the other workers first")
	}
	_ = second.Cancel()

	require.NoError(t, other.Process.Signal(syscall.SIGTERM))
	require.Eventually(t, func() bool {
		saved, err := c.Client.Subscription(t.Context(), "out")
		return err == nil && len(saved.Workers) == 0
	}, patience, 10*time.Millisecond)
	c.awaitPart(c.startSink(down, fmt.Sprint("--after=", after)))
	require.GreaterOrEqual(t, c.checkpoint(), after)
}
