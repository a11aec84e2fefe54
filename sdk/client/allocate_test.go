package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEachCallerThatSharesARequestHasItsWholeTimeout(t *testing.T) {
	const timeout = 200 * time.Millisecond
	replica, c := startLaggingReplica(t, timeout)
	replica.mute.Store(true)
	var callers sync.WaitGroup
	for i := range 400 {
		callers.Go(func() {
			began := time.Now()
			_, err := c.Timestamp(t.Context())
			assert.ErrorIs(t, err, context.DeadlineExceeded)
			assert.GreaterOrEqual(t, time.Since(began), timeout)
		})
		if i < 20 || i%40 == 0 {
			time.Sleep(timeout / 50)
		}
	}
	callers.Wait()
}
