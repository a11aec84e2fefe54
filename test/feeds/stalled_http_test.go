package feeds

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestConsumersThatStallInALongValueAreCutOffForOthers(t *testing.T) {
	t.Parallel()
	const room, stalled = 16, 24
	c, feed, store := harness.StartFed(t, "", 1)
	harness.SinkMetrics(t, feed.HTTPAddr)
	connect := func(name int) *bufio.Reader {
		response, err := http.Get(fmt.Sprintf("http://%s/v1/subscriptions/%d/changes", feed.HTTPAddr, name))
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
		return bufio.NewReader(response.Body)
	}
	var streams []*bufio.Reader
	for i := range stalled {
		require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), client.NamedSubscription{Name: fmt.Sprint(i)})))
		streams = append(streams, connect(i))
	}
	began := time.Now()
	store.Put(make([]byte, region.MaxValueBytes), []byte("k"))
	// Each gets as far as the value, though there is not room for all. On a starved machine one may use up its minute first.
	for i := range streams {
		for field := ""; !strings.HasSuffix(field, `"value":`); {
			var err error
			if field, err = streams[i].ReadString(':'); err != nil {
				require.Greater(t, time.Since(began), time.Minute, "cut off early: %v", err)
				streams[i] = connect(i)
			}
		}
	}
	whole := 0
	for _, stream := range streams {
		if _, err := stream.ReadString('\n'); err == nil {
			whole++
		}
	}
	require.LessOrEqual(t, whole, room)
}
