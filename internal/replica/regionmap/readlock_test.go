package regionmap

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A slow machine only lengthens the writer's turn, so it cannot fail this.
func TestApplyingGoesOnForLongerThanAReaderKeptItWaiting(t *testing.T) {
	t.Parallel()
	const held = 50 * time.Millisecond
	var l readLock
	var read atomic.Bool
	locked, done := make(chan struct{}), make(chan struct{})
	l.RLock()
	go func() {
		defer close(done)
		l.Lock()
		defer l.Unlock()
		close(locked)
		for !read.Load() {
			l.Yield()
			runtime.Gosched()
		}
	}()
	require.Eventually(t, l.writing.Load, time.Minute, time.Millisecond)
	time.Sleep(held)
	left := time.Now()
	l.RUnlock()
	<-locked

	l.RLock()
	turn := time.Since(left)
	read.Store(true)
	l.RUnlock()
	<-done
	require.GreaterOrEqual(t, turn, held)
}
