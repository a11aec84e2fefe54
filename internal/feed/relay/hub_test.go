package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
)

// endlessBatch is a store that sends parts of one batch for a minute, and then stops.
type endlessBatch struct{ Stores }

func (endlessBatch) FollowWithin(ctx context.Context, _ uint64, _ storewire.Cursor, _ []*storewire.Pool, heard func(), _ func(*storewire.Batch) error) error {
	for end := time.Now().Add(time.Minute); time.Now().Before(end) && ctx.Err() == nil; time.Sleep(hedgeAfter / 2) {
		heard()
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestAStoreIsNotSilentWhileALongBatchArrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, f := &New(Config{Stores: endlessBatch{}}).hub, &follower{peer: &peer{out: newOutbox()}}
		s := h.acquire(1, f)
		time.Sleep(time.Minute)
		during := f.peer.out.take(nil)
		time.Sleep(time.Minute)
		h.release(s, f)
		h.running.Wait()
		require.Empty(t, during)
		require.NotEmpty(t, f.peer.out.take(nil), "the follower is warned once nothing comes")
	})
}
