package client

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

func TestLookupsLeaveAGatewayThatIsFullOrFallsBehindAndReturnLater(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	c, err := New(Config{Endpoints: []string{silent.Addr().String()}})
	require.NoError(t, err)
	defer c.Close()
	now, direct := time.Now(), framed.Target{Address: silent.Addr().String()}
	v := &view{links: map[topology.Way]*link{}, renewAt: now.Add(time.Hour), replace: func() {}}
	v.Reader = topology.Choice{Direct: direct, Gateway: direct.Address}
	for _, target := range []framed.Target{direct, {Address: direct.Address, Gateway: direct.Address}} {
		v.links[wayOf(target)] = &link{Conn: framed.Dial(t.Context(), target, framed.Options{})}
	}
	c.pool.view.Store(v)

	l := c.lookups
	l.mu.Lock()
	defer l.mu.Unlock()
	goesDirect := func(unanswered int) bool {
		l.weight = unanswered
		l.send(now)
		_, to, err := l.route(now)
		require.NoError(t, err)
		return to.Target.Gateway == ""
	}
	require.False(t, goesDirect(wire.ReadWindow/4))
	require.True(t, goesDirect(wire.ReadWindow/2))
	require.True(t, goesDirect(0))
	now = now.Add(longestQueue)
	require.False(t, goesDirect(0))
	l.failedOn(v.links[v.Reader.Way()].Conn, ErrOverloaded, now)
	require.True(t, goesDirect(0))
}
