package feeds

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestASinksStartOutwaitsDeadWorkers(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--split-at=m")
	store.Put(nil, []byte("a"))
	after := store.Put(nil, []byte("z"))
	down := harness.ToWebhook(t, func([]byte) int { return http.StatusServiceUnavailable })
	dead := c.StartSink(down)
	c.AwaitPart(dead)
	require.NoError(t, dead.Process.Kill())
	c.StartSink(down, fmt.Sprint("--after=", after))
	require.Eventually(t, func() bool { return c.Checkpoint() >= after }, harness.Patience, 10*time.Millisecond)
}
