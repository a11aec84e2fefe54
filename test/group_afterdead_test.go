package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASinksStartOutwaitsDeadWorkers(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out", "--split-at=m")
	store.put(nil, []byte("a"))
	after := store.put(nil, []byte("z"))
	down := toWebhook(t, func([]byte) int { return http.StatusServiceUnavailable })
	dead := c.startSink(down)
	c.awaitPart(dead)
	require.NoError(t, dead.Process.Kill())
	c.startSink(down, fmt.Sprint("--after=", after))
	require.Eventually(t, func() bool { return c.checkpoint() >= after }, patience, 10*time.Millisecond)
}
