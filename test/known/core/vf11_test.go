//go:build known

package cases

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// The page takes over 5 s to arrive, and the client has 10.
func TestVF11_AScanWaitsForAPageThatIsArriving(t *testing.T) { scanOverLink(t, time.Second/64_000) }

func TestVF11_Control(t *testing.T) { scanOverLink(t, 0) }

func scanOverLink(t *testing.T, perByte time.Duration) {
	k := newCluster(t, 1)
	var reports []region.Report
	for i := range uint64(200) {
		reports = append(reports, report(1+i, fmt.Sprintf("%-1000d", 100+i), 1))
	}
	k.save(k.connect(), reports...)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", k.newAddress())
	require.NoError(t, err)
	defer listener.Close()
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := new(net.Dialer).DialContext(t.Context(), "tcp", k.endpoints()[0])
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(far, near) }()
		for buf := make([]byte, 4096); err == nil; {
			var n int
			if n, err = far.Read(buf); err == nil {
				time.Sleep(time.Duration(n) * perByte)
				_, err = near.Write(buf[:n])
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go relay(conn)
		}
	}()
	_, err = k.connect(&replica{address: listener.Addr().String()}).ScanPage(t.Context(), region.Range{}, region.Filter{}, 4096)
	require.NoError(t, err)
}
