package delivery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/history"
)

// Each read of history visits every region of its range, however little time it covers.
func TestACrowdThatStartsJustBeforeANewLogSharesItsHistory(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		b.beforeYield = func(ctx context.Context, _ *region.Change) error {
			wake.Sleep(ctx, time.Second)
			return ctx.Err()
		}
		base := logBase + history.Grain/4
		b.log.Skip(region.Range{}, base)
		var crowd []*listener
		for i := range region.Timestamp(100) {
			b.resolve(base + i*history.Grain/100)
			crowd = append(crowd, b.subscribe(&quarryv1.SubscribeRequest{After: uint64(logBase - 1 - i)}, 0))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		for _, l := range crowd {
			require.Equal(t, 4, l.changes())
			require.Greater(t, l.resolved, base)
		}
		require.LessOrEqual(t, b.sessions.Past.Reads.Load(), uint64(2))
	})
}
