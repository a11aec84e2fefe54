package feedconn

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

// narrow is a socket that, once it is slow, brings a few bytes before each deadline.
type narrow struct {
	*poll.Socket
	slow, due bool
}

func (n *narrow) SetReadDeadline(time.Time) error {
	n.due = false
	return nil
}

func (n *narrow) Read(into []byte) (int, error) {
	if n.due {
		return 0, os.ErrDeadlineExceeded
	}
	n.due = n.slow
	return n.Socket.Read(into[:min(len(into), 50)])
}

func TestATLSRecordThatIsStillComingIsNoSilence(t *testing.T) {
	record := make([]byte, 1000)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(record) }))
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig
	config.ServerName = "127.0.0.1"
	for name, limit := range map[string]func(net.Conn) io.Reader{
		"a subscriber":  func(c net.Conn) io.Reader { return &silenceLimited{socket: c, waitOn: func() bool { return false }} },
		"a feed server": func(c net.Conn) io.Reader { return &wire.Impatient{Conn: c} },
	} {
		raw, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		link := &narrow{Socket: &poll.Socket{TCPConn: raw.(*net.TCPConn)}}
		conn := tls.Client(link, config)
		_, err = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		link.slow = true
		_, err = limit(conn).Read(make([]byte, 1))
		require.NoError(t, err, name)
		require.NoError(t, raw.Close())
	}
}

func TestTheWindowOfAFarSubscriberGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Stream{conn: &conn{pool: new(Pool), unsent: wake.NewSignal()}, arrived: func(bool) {}, window: feedwire.InitialCredit, granted: time.Now()}
		for range 10 {
			s.Read()
			time.Sleep(600 * time.Millisecond)
			s.receive(make([]byte, s.window), 0, false)
			s.Read()
		}
		require.Equal(t, maxWindow, s.window)
	})
}
