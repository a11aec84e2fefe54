//go:build known

package cases

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// A replica that refuses a request for want of room does not go on to read its body, which no budget pays for.
func TestHP1_ARefusedRequestsBodyIsNotRead(t *testing.T) { refuseBody(t, 200<<10) }

// net/http itself gives up on a body of over 256 KiB.
func TestHP1_Control(t *testing.T) { refuseBody(t, 300<<10) }

func refuseBody(t *testing.T, length int) {
	const path, mostInProgress = "/v1/lookup", 256
	c, _, _ := harness.StartFed(t, "", 1)
	address := c.Replicas[0].HTTPAddr
	harness.SinkMetrics(t, address)
	for range 2 * mostInProgress {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n", path, address)
		require.NoError(t, err)
	}
	var keptOpen bool
	require.Eventually(t, func() bool {
		response, err := http.Post("http://"+address+path, "application/json", strings.NewReader(strings.Repeat(" ", length)))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		keptOpen = !response.Close
		return response.StatusCode == http.StatusTooManyRequests
	}, time.Minute, 10*time.Millisecond, "no request was refused")
	require.False(t, keptOpen, "the replica read the whole body, and awaits the next")
}
