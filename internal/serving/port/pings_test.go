package port

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type recordingConn struct {
	net.Conn
	written string
}

func (c *recordingConn) Write(p []byte) (int, error) {
	c.written += string(p)
	return len(p), nil
}

func TestADelayedPingAckIsWrittenBetweenFrames(t *testing.T) {
	const ack = pingAckHeader + "12345678"
	// The data looks like an acknowledgement too.
	const data = "\x00\x00\x11\x00\x00\x00\x00\x00\x01" + ack
	for cut := range len(data) {
		synctest.Test(t, func(t *testing.T) {
			var d pingDelayer
			d.delaying.Store(true)
			conn := new(recordingConn)
			write := func(s string) {
				n, err := d.write(conn, []byte(s))
				require.NoError(t, err)
				require.Len(t, s, n)
			}
			write(ack)
			write(data)
			write(data[:cut])
			time.Sleep(2 * pingDelay)
			write(data[cut:])
			if cut == 0 {
				require.Equal(t, data+ack+data, conn.written)
			} else {
				require.Equal(t, data+data+ack, conn.written)
			}
		})
	}
}
