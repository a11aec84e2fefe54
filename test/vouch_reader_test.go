package test

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestAReadersFalsePositionDoesNotStopVouching(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	c.waitHealthy()
	c.Replicas[2].Kill()
	restartAfterACrash(t, c.Replicas[1])
	c.awaitAdvice("quarry member vouch")

	conn, err := (&tls.Dialer{Config: c.holder(security.Reader).tls}).DialContext(t.Context(), "tcp", c.Replicas[1].Addr)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(wire.AppendFrame([]byte("QMC1"), 1, wire.OpStatus, wire.AppendUints(nil, 0, 1<<60)))
	require.NoError(t, err)
	_, err = wire.NewFrameReader(conn).One()
	require.NoError(t, err)
	require.Contains(t, succeeds(t, "member", "vouch", c.Replicas[1].Addr, "--tls="+c.TLSDir), "goes on")
}
