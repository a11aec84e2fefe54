//go:build known

package cases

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

func TestHC3_StalledConsumersDelayAnothersLongValue(t *testing.T) { consumeBeside(t, 100) }
func TestHC3_Control(t *testing.T)                                { consumeBeside(t, 0) }

func consumeBeside(t *testing.T, stalled int) {
	c, feed, store := harness.StartFed(t, "", 1)
	harness.SinkMetrics(t, feed.HTTPAddr)
	for i := range stalled + 1 {
		require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), client.NamedSubscription{Name: fmt.Sprint(i), PreviousValues: true})))
	}
	store.Put(make([]byte, region.MaxValueBytes), []byte("k"))
	var last *http.Response
	for i := range stalled + 1 {
		response, err := http.Get(fmt.Sprintf("http://%s/v1/subscriptions/%d/changes", feed.HTTPAddr, i))
		require.NoError(t, err)
		defer response.Body.Close()
		last = response
	}
	defer time.AfterFunc(15*time.Second, func() { last.Body.Close() }).Stop()
	for lines, field := bufio.NewReader(last.Body), ""; !strings.HasSuffix(field, `"value":`); {
		var err error
		field, err = lines.ReadString(':')
		require.NoError(t, err, "the one that reads has waited 15 s for the others")
	}
}
