package sink

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnswerOfKafkasIsWaitedForUntilItFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go func() {
			for range 10 {
				time.Sleep(usualPatience / 2)
				_, _ = far.Write([]byte{1})
			}
		}()
		conn, began := &patientConn{Conn: near}, time.Now()
		require.NoError(t, conn.SetReadDeadline(began.Add(usualPatience)))
		read, err := io.ReadAll(conn)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Len(t, read, 10)
		require.Equal(t, 6*usualPatience, time.Since(began))
	})
}
