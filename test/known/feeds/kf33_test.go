//go:build known

package cases

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// A reader of one long value, who comes in the middle of a crowd that reads others, is served before most of that.
func TestKF33_SometimesAReaderOfALongValueDoesNotWaitForACrowd(t *testing.T) {
	const crowd = 40
	require.Less(t, readAmid(t, crowd), crowd/4)
}

func TestKF33_Control(t *testing.T) { require.Zero(t, readAmid(t, 0)) }

// readAmid returns how many of the crowd were served while the reader waited.
func readAmid(t *testing.T, crowd int) (ahead int) {
	c, _, store := harness.StartFed(t, "", 1)
	for key := range crowd + 1 {
		store.Put(make([]byte, 6<<20), []byte{byte(key + 1)})
	}
	var served atomic.Int64
	var readers sync.WaitGroup
	for key := range crowd + 1 {
		readers.Go(func() {
			before, keys := served.Load(), region.Range{Start: []byte{byte(key + 1)}, End: []byte{byte(key + 2)}}
			feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Range: keys, Contents: true})
			if !assert.NoError(t, err) {
				return
			}
			defer feed.Close()
			for batch := (client.Batch{}); err == nil && len(batch.Changes) == 0; {
				batch, err = feed.Next()
			}
			if assert.NoError(t, err) && key == crowd/2 {
				ahead = int(served.Load() - before)
			}
			served.Add(1)
		})
		time.Sleep(time.Millisecond)
	}
	readers.Wait()
	return ahead
}
