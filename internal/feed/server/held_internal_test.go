package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// The shard's holder may have the keys that this server's own capture or import is stuck on.
func TestProgressStaysWhereALiveSubscriberIsHeld(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const now = 3 * logBase
		saveNext := func() uint64 {
			time.Sleep(renewEvery)
			return b.lease.progress(&measurement{now: now}).GetCaptured()
		}
		b.hold()
		b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		time.Sleep(laggingAfter)
		for range 10 {
			require.EqualValues(t, logBase, saveNext())
		}
		b.resolve(now)
		saveNext()
		require.EqualValues(t, now, saveNext())
	})
}
