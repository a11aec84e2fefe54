package members

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAReadersFalsePositionDoesNotStopVouching(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	c.WaitHealthy()
	c.Replicas[2].Kill()
	harness.RestartAfterACrash(t, c.Replicas[1])
	c.AwaitAdvice("quarry member vouch")

	conn, err := (&tls.Dialer{Config: c.Holder(security.Reader).TLS}).DialContext(t.Context(), "tcp", c.Replicas[1].Addr)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(wire.AppendFrame([]byte("QMC1"), 1, wire.OpStatus, wire.AppendUints(nil, 0, 1<<60)))
	require.NoError(t, err)
	_, err = wire.NewFrameReader(conn).One()
	require.NoError(t, err)
	require.Contains(t, harness.Succeeds(t, "member", "vouch", c.Replicas[1].Addr, "--tls="+c.TLSDir), "goes on")
}
