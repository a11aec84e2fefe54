package feeds

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestASinksStartMovesEveryPartOrIsRefused(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--split-at=m")
	store.Put(nil, []byte("a"))
	after := store.Put(nil, []byte("z"))
	down := harness.ToWebhook(t, func([]byte) int { return http.StatusServiceUnavailable })
	other := c.StartSink(down)
	c.AwaitPart(other)
	// Its first line says either that it is sending the subscription's changes, or that it will not.
	second, await := c.SinkLog(append(down.Flags, fmt.Sprint("--after=", after), "--timeout="+harness.Patience.String())...)
	if await("\n"); c.Checkpoint() < after {
		await("stop the other workers first")
	}
	_ = second.Cancel()

	require.NoError(t, other.Process.Signal(syscall.SIGTERM))
	require.Eventually(t, func() bool {
		saved, err := c.Client.Subscription(t.Context(), "out")
		return err == nil && len(saved.Workers) == 0
	}, harness.Patience, 10*time.Millisecond)
	c.AwaitPart(c.StartSink(down, fmt.Sprint("--after=", after)))
	require.GreaterOrEqual(t, c.Checkpoint(), after)
}
