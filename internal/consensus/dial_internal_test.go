package consensus

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// A blank machine takes the clock of its first greeting for a time at which it was there already.
func TestAGreetingIsNoOlderThanItsConnection(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	r := newReplica(t)
	greeting := func() hello { h, _ := r.node.helloTo(&link{id: 9}, forMessages); return h }
	var early hello
	dial := r.config.Dial
	r.config.Dial = func(ctx context.Context, id uint64, address string) (net.Conn, error) {
		if id != 9 {
			return dial(ctx, id, address)
		}
		eventually(t, func() bool { return greeting().Pulse.Now > early.Pulse.Now })
		return near, nil
	}
	cluster{r.start()}.init()
	cluster{r}.fill()
	early = greeting()
	require.NotNil(t, early.Pulse)

	got := make(chan hello, 1)
	go func() {
		var h hello
		peer := newPeerConn(t.Context(), far)
		defer peer.close()
		_ = peer.expect(opHello, &h, patience)
		got <- h
	}()
	_, _, err := r.node.connect(t.Context(), "peer", early, patience)
	require.Error(t, err)
	require.Greater(t, (<-got).Pulse.Now, early.Pulse.Now)
}
