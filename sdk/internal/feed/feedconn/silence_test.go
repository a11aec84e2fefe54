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
	"quarry.example/quarry/internal/feed/feedwire"
)

func TestPatienceGrowsOnlyWhileServersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := new(gaps)
		// secondsToLeave is for a server that speaks once, after a gap, and then freezes.
		secondsToLeave := func(gap time.Duration) float64 {
			near, far := net.Pipe()
			time.AfterFunc(gap, func() { _, _ = far.Write([]byte{0}) })
			s := &silenceLimited{socket: near, gaps: shared, waitOn: func() bool { return false }}
			_, err := s.Read(make([]byte, 1))
			require.NoError(t, err)
			began := time.Now()
			_, err = s.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			return time.Since(began).Seconds()
		}
		require.InDelta(t, 1.1, secondsToLeave(feedwire.KeepAlive), 0.15)
		require.Greater(t, secondsToLeave(2*time.Second), 7.0)
		time.Sleep(longestGap * fading)
		require.InDelta(t, 1.1, secondsToLeave(feedwire.KeepAlive), 0.15)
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
