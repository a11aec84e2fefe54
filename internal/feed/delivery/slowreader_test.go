package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// A reader of several shards has none until each has given one.
func TestASlowReaderHasItsFirstResolvedTimestampAfterOneShortWindow(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		// It takes 2 s for a short window, and history is 128 of those.
		b.sessions.Past.WindowBytes = 64 << 20
		b.store(128, 256, 16<<10)
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 7*time.Millisecond)
		time.Sleep(4 * time.Second)
		_, gaps := l.take()
		require.NotEmpty(t, gaps)
	})
}
