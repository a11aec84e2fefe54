package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/source"
)

// The shard's holder may have the keys that this server's own capture or import is stuck on.
func TestProgressStaysWhereALiveSubscriberIsHeld(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const now = 3 * logBase
		saveNext := func() region.Timestamp {
			time.Sleep(source.RenewEvery)
			return b.source.Deliverable(now)
		}
		b.hold()
		b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		time.Sleep(source.LaggingAfter)
		for range 10 {
			require.EqualValues(t, logBase, saveNext())
		}
		b.resolve(now)
		saveNext()
		require.EqualValues(t, now, saveNext())
	})
}
