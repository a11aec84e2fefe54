package sinks

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/server/test/harness"
)

func TestARefillThatMeetsALossBeginsAgain(t *testing.T) { restartInARefill(t, true) }
func TestARefillOutlastsTheBrokersRestart(t *testing.T) { restartInARefill(t, false) }

func restartInARefill(t *testing.T, loses bool) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	b := startLossyBroker(t, 1)
	to := harness.Destination{Flags: []string{"--to", b.url()}}
	running := c.StartSink(to)
	require.Eventually(t, b.hasMarker, harness.Patience, 10*time.Millisecond)
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	// Each is a transaction of its own.
	first := store.Put(make([]byte, 50<<10), []byte("a"))
	passAsTheLastRelease(c, store.Put(make([]byte, 100<<10), []byte("b")), 0)

	restart, requests := b.keep(), new(atomic.Int64)
	b.ControlKey(kmsg.Produce.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		b.KeepControl()
		return nil, errors.New("down"), requests.Add(1) > 1
	})
	c.StartSink(to)
	require.Eventually(t, func() bool { return requests.Load() > 1 }, harness.Patience, 10*time.Millisecond)
	restart(loses, 0)
	last := store.Put([]byte("v"), []byte("c"))
	require.Eventually(t, func() bool { return c.Checkpoint() >= last }, harness.Patience, 10*time.Millisecond)
	require.Contains(t, b.headers(), fmt.Sprint("quarry-timestamp=", uint64(first)))
}
