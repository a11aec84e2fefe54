package client

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
)

func TestALongRequestGetsTwiceTheTimeAfterATryThatUsedItUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn := framed.Dial(t.Context(), framed.Target{Address: listener.Addr().String()}, framed.Options{})
	l := &lane{laneKind: laneKind{handsBack: true, flush: func(*framed.Conn) {}}}
	l.mu.Lock()
	defer l.mu.Unlock()
	length := 1 << 20
	allowed := func(lasts time.Duration) time.Duration {
		c, sent := &call{lane: l, body: make([]byte, length)}, time.Now().Add(-lasts)
		require.True(t, l.transmit(c, conn, sent))
		l.putBack(c, true)
		return conn.ArrivedBy().Sub(sent)
	}
	allowed(time.Hour)
	require.Equal(t, 2*time.Second, allowed(-time.Hour), "this one fails at once")
	for _, seconds := range []int{2, 4, 8, 16, 32, 64, 64} {
		require.Equal(t, time.Duration(seconds)*time.Second, allowed(time.Hour))
	}
	length = 160 << 10
	require.Equal(t, 64*time.Second, allowed(time.Hour))
}
