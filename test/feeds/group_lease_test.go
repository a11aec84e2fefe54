package feeds

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

// A worker cannot tell an outage of the replicas from being cut off.
func TestAWorkerGetsNothingWhileItsPartMayHaveMoved(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--parts=1")
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
	defer stop()
	var mended atomic.Bool
	subscribed, lapsed, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		ended <- c.Client.Work(ctx, "out", "test", func(ctx context.Context, part *client.SubscriptionPart) error {
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "out", Part: part})
			if err != nil {
				return err
			}
			defer func() { _ = feed.Close() }()
			if _, err := feed.Next(); err != nil {
				return err
			}
			close(subscribed)
			<-lapsed
			_, err = feed.Next()
			assert.True(t, mended.Load(), "a batch came after the lease had ended")
			return err
		})
	}()
	select {
	case <-subscribed:
	case err := <-ended:
		t.Fatal(err)
	}
	// The feed server has the next batch before the replica goes.
	c.Quarry("watch", "--name=out", fmt.Sprint("--until=", store.Put(nil, []byte("k"))))
	c.Replicas[0].Kill()
	time.Sleep(2 * time.Second)
	close(lapsed)
	time.Sleep(500 * time.Millisecond)
	mended.Store(true)
	require.NoError(t, c.Replicas[0].Start())
	require.NoError(t, <-ended)
}
