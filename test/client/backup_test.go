package client_test

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/consensus"
)

// firstBackupLost breaks the connection that would carry the start of the first backup.
type firstBackupLost struct {
	io.Writer
	lost *atomic.Bool
}

func (w firstBackupLost) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("QRYBLOCK")) && !w.lost.Swap(true) {
		return 0, io.ErrClosedPipe
	}
	return w.Writer.Write(p)
}

func TestABackupIsTriedAgainUntilItsFirstByte(t *testing.T) {
	s := newStore(t, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var lost atomic.Bool
	carry := func(to io.Writer, from net.Conn, other net.Conn) {
		_, _ = io.Copy(to, from)
		_, _ = from.Close(), other.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", s.cluster.Endpoints[0]); err == nil {
				go carry(far, near, far)
				go carry(firstBackupLost{near, &lost}, far, near)
			}
		}
	}()
	c, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, OnlyEndpoints: true})
	require.NoError(t, err)
	defer c.Close()

	var backup bytes.Buffer
	require.NoError(t, c.Backup(t.Context(), &backup))
	require.True(t, lost.Load())
	cluster, err := consensus.BackupCluster(&backup)
	require.NoError(t, err)
	require.Equal(t, c.ClusterID(), cluster)
}
