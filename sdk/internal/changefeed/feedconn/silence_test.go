package feedconn

import (
	"crypto/tls"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// pausing is the connection of a process that stands still for a minute in each of its next reads.
type pausing struct {
	net.Conn
	reads int
}

func (p *pausing) Read(into []byte) (int, error) {
	if p.reads--; p.reads >= 0 {
		time.Sleep(time.Minute)
	}
	return p.Conn.Read(into)
}

func TestAServerIsLeftAfterASecondOfSilenceInWhichThisProcessRan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() { _, _ = far.Write([]byte{0}) }()
		s := &silenceLimited{socket: &pausing{near, 4}, waitOn: func() bool { return false }}
		_, err := s.Read(make([]byte, 1))
		require.NoError(t, err)
		began := time.Now()
		_, err = s.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.InDelta(t, 1.1, time.Since(began).Seconds(), 0.15)
	})
}

func TestSubscriptionsLeaveAServerThatHasYetToSpeakAndTheConnectionKeepsItsPlace(t *testing.T) {
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			ended, began := make(chan struct{}), time.Now()
			s := NewPool(t.Context(), config).Stream(t.Context(), listener.Addr().String(), new(quarryv1.SubscribeRequest), func(bool) { close(ended) })
			defer s.Close()
			<-ended
			if open := s.conn.ctx.Err() == nil; time.Since(began) < longestOpening {
				require.True(t, open)
			}
			_, err = s.State()
			require.ErrorIs(t, err, errUnanswered)
		})
	}
}
