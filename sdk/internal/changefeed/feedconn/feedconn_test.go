package feedconn

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
)

func TestAServerThatHangsUpIsDialledNoFasterForBeingAskedFor(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var dials atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			dials.Add(1)
			_ = conn.Close()
		}
	}()
	pool, ended, began := NewPool(t.Context(), nil), make(chan struct{}), time.Now()
	for range 10 {
		s := pool.Stream(t.Context(), listener.Addr().String(), new(quarryv1.SubscribeRequest), func(bool) { ended <- struct{}{} })
		<-ended
		s.Close()
	}
	require.LessOrEqual(t, dials.Load(), int64(time.Since(began)/shortestLife))
}

// A feed's contents go on from the key of a change that came in parts, so keys joined to its last part would come twice.
func TestNothingIsJoinedToTheLastPartOfAChange(t *testing.T) {
	s := &Stream{arrived: func(bool) {}, window: feedwire.InitialCredit}
	sent := []feedwire.Message{{Changes: []byte("first part"), Part: true}, {Changes: []byte("last part")}, {Changes: []byte("other keys")}}
	for _, m := range sent {
		s.receive(m.Changes, m.Resolved, m.Part)
	}
	for _, want := range sent {
		got, _ := s.Read()
		require.Equal(t, want, got)
	}
}
