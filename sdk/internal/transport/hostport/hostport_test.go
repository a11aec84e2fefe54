package hostport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddresses(t *testing.T) {
	for _, address := range []string{"host:1", "127.0.0.1:65535", "[::1]:7400", "[fe80::1%eth0]:7400", "my_host.example.:7400"} {
		require.NoError(t, CheckAdvertised(address))
	}
	for _, address := range []string{":7400", "0.0.0.0:7400", "[::]:7400"} {
		require.NoError(t, Check(address))
		require.ErrorContains(t, CheckAdvertised(address), "names no host")
	}
	for _, address := range []string{"", "host", "host:", "host:0", "host:-1", "host:65536", "host:banana", "http://host:1", " host:1", "a,b:1", "host:1/", "a\nb:1"} {
		require.Error(t, Check(address), address)
	}
}
