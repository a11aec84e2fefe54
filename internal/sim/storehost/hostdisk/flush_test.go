package hostdisk

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/alarm"
)

func TestAFlushTakesTheHostsProcessorsBack(t *testing.T) {
	d, host, err := Open(t.TempDir(), "host 1", slotOf, discard)
	require.NoError(t, err)
	defer d.Close()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var economizing sync.WaitGroup
	defer economizing.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	economizing.Go(func() { alarm.Economize(ctx) })
	// If the machine stalls, the host may be on one again before the test looks.
	for range 3 {
		for runtime.GOMAXPROCS(0) > 1 {
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, d.NewBatch().Commit(host))
		require.NoError(t, d.db.Flush())
		if runtime.GOMAXPROCS(0) == 2 {
			return
		}
	}
	t.Fatal("the flushes ran on one processor")
}

func TestHostsThatSaveTheSameDoNotFlushTogether(t *testing.T) {
	firsts := map[int]bool{}
	for range 3 {
		d, host, err := Open(t.TempDir(), "host 1", slotOf, discard)
		require.NoError(t, err)
		firsts[d.untilFlush], d.untilFlush = true, 1
		require.NoError(t, d.NewBatch().Commit(host))
		for d.db.Metrics().Flush.Count == 0 {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, d.Close())
	}
	require.Greater(t, len(firsts), 1)
}
