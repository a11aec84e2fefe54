package test

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestAFeedServerIsReadyWhileItsAdvertisedAddressIsClosed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1})
	host := ownLoopback()
	web := net.JoinHostPort(host, "7580")
	flags := c.aimed("feed", "--listen", net.JoinHostPort(host, "0"), "--advertise", net.JoinHostPort(host, "1"), "--http", web, "--data", t.TempDir())
	follow(t, command(t, "", "quarry", flags...))("listening")
	require.Eventually(t, func() bool {
		status, _ := get(t, nil, "http://"+web+"/readyz")
		return status == http.StatusOK
	}, patience, 10*time.Millisecond)
}
