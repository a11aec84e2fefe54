package regionmap

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The writer never rests until every reader is done, so this ends only if none of them starves.
func TestReadersGetPastATirelessWriterAndSeeWholeChanges(t *testing.T) {
	var (
		lock             treeLock
		first, second    int
		done             atomic.Bool
		reading, writing sync.WaitGroup
	)
	writing.Go(func() {
		for !done.Load() {
			lock.Lock()
			first++
			second++
			lock.Unlock()
		}
	})
	for range 16 {
		reading.Go(func() {
			for changes, last := 0, 0; changes < 20; {
				lock.RLock()
				assert.Equal(t, first, second)
				if first > last {
					changes, last = changes+1, first
				}
				lock.RUnlock()
			}
		})
	}
	reading.Wait()
	done.Store(true)
	writing.Wait()
}

// An errand is left at any moment of a writer's turn, and no later writer comes to its rescue.
func TestErrandIsRunOnceAndBetweenChanges(t *testing.T) {
	var lock treeLock
	var first, second, errands int
	for range 20_000 {
		var writing sync.WaitGroup
		lock.Lock()
		first++
		writing.Go(func() {
			second++
			lock.Unlock()
		})
		lock.Between(func() { errands += 1 + first - second })
		writing.Wait()
	}
	assert.Equal(t, first, errands)
}
