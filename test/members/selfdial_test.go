package members

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAFeedServerIsReadyWhileItsAdvertisedAddressIsClosed(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	host := harness.OwnLoopback()
	web := net.JoinHostPort(host, "7580")
	flags := c.Aimed("feed", "--listen", net.JoinHostPort(host, "0"), "--advertise", net.JoinHostPort(host, "1"), "--http", web, "--data", t.TempDir())
	harness.Follow(t, harness.Command(t, "", "quarry", flags...))("listening")
	require.Eventually(t, func() bool {
		status, _ := harness.Get(t, nil, "http://"+web+"/readyz")
		return status == http.StatusOK
	}, harness.Patience, 10*time.Millisecond)
}
