//go:build known

package cases

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func TestMA10_ALongBatchDoesNotWaitForSlowHosts(t *testing.T) { besideSlowHosts(t, 9<<20) }
func TestMA10_Control(t *testing.T)                           { besideSlowHosts(t, 7<<20) }

// besideSlowHosts sends a batch while two other hosts each owe the last byte of the longest. It is all zeros,
// since a refusal too shows that it was read.
func besideSlowHosts(t *testing.T, length int) {
	k := newCluster(t, 1)
	send := func(host byte, length, withheld int) net.Conn {
		from := net.ParseIP(k.host).To4()
		from[3] = host
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext(t.Context(), "tcp", k.replicas[0].address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(4*patience)))
		all := wire.AppendFrame([]byte("QMC1"), 1, wire.OpReport, make([]byte, length))
		_, err = conn.Write(all[:len(all)-withheld])
		require.NoError(t, err)
		return conn
	}
	slow := []net.Conn{send(1, region.MaxMessageBytes, 1), send(2, region.MaxMessageBytes, 1)}
	_, err := wire.NewFrameReader(send(3, length, 0)).One()
	require.NoError(t, err)
	for _, conn := range slow {
		require.NoError(t, conn.SetDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the batch was answered only once a slow host had been cut off: %v", err)
		}
	}
}
