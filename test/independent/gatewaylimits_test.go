package independent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/cli"
)

// A connection with connectionCredit bytes of reads unanswered is not read, and each counts as creditPerRead more.
const connectionCredit, creditPerRead = 128 << 10, 192

// TestGatewayLimits takes its numbers from docs/limits.md, not from the code's constants. It runs alone, since a
// client that the other tests' floods hold up goes round the gateway.
func TestGatewayLimits(t *testing.T) {
	c := startCluster(t, 1, 1)
	r, g := c.members()[0], c.gateways[0]
	lookup := func(keyBytes int) []byte {
		return wire.AppendQuery(nil, region.Query{By: region.ByKey, Key: bytes.Repeat([]byte{'k'}, keyBytes)})
	}
	c.awaitListing(c.members(), c.gateways, true)

	assert.Equal(t, 16384, g.holds(r, lookup(1), 17000), "unanswered requests")
	assert.Equal(t, 16<<20/len(lookup(16000)), g.holds(r, lookup(16000), 1100), "unanswered bytes")
	g.requireCredit(r, lookup(16000))

	// The Go client must send each of these where it will be answered.
	for _, test := range []struct {
		keys, keyBytes int
		forwarded      int64
	}{{128, 1, 1}, {129, 1, 0}, {1, 16000, 1}, {2, 16000, 0}} {
		queries := make([]region.Query, test.keys)
		for i := range queries {
			queries[i] = region.Query{By: region.ByKey, Key: bytes.Repeat([]byte{'k'}, test.keyBytes)}
		}
		g.requireForwarded(fmt.Sprintf("%+v", test), test.forwarded, client.Config{Endpoints: []string{r.address}}, func(fresh *client.Client) error {
			return errorOf(fresh.Lookup(c.ctx, queries))
		})
	}
	g.requireForwarded("OnlyEndpoints", 0, client.Config{Endpoints: []string{r.address}, OnlyEndpoints: true}, func(only *client.Client) error {
		return errorOf(only.Timestamp(c.ctx))
	})

	const mostGateways = 128
	more := newCrowd(c.ctx, t)
	for range mostGateways + 2 {
		more.Go(func() {
			assert.Zero(t, cli.Run(more.ctx, []string{"gateway", "--listen=127.0.0.1:0", "--endpoints", r.address}, io.Discard, io.Discard))
		})
	}
	c.await("128 gateways are listed", func() bool { return len(c.status(r).GetGateways()) >= mostGateways })
	for until := now() + 300*time.Millisecond; now() < until && rest(c.ctx, pace()); {
		require.LessOrEqual(t, len(c.status(r).GetGateways()), mostGateways)
	}
}

// requireForwarded wants exactly so many requests forwarded for each of a new client's first three calls. No call may fail.
// A client that the machine holds up probes the gateway or goes round it, so another is then tried. But none may send the
// gateway what is not for it.
func (g *gateway) requireForwarded(what string, want int64, config client.Config, call func(*client.Client) error) {
	t, sent := g.cluster.t, g.overhear()
	defer g.cluster.network.heal()
	g.cluster.await(what+" is forwarded as documented", func() bool {
		fresh, err := client.New(config)
		require.NoError(t, err)
		defer fresh.Close()
		for range 3 {
			before, sentBefore := g.forwarded(), sent()
			require.NoError(t, call(fresh), what)
			require.False(t, want == 0 && sent() > 0, "%s went to the gateway", what)
			if g.forwarded()-before != want || sent()-sentBefore != want {
				return false
			}
		}
		return true
	})
}

// overhear counts the calls for timestamps, and the lookups other than probes, on connections made before the network is healed.
func (g *gateway) overhear() (count func() int64) {
	var connections tape[*tape[byte]]
	g.cluster.network.divert(route{anyClient, g.id}, serve(g.cluster.t, func(caller net.Conn) {
		heard := new(tape[byte])
		connections.add(heard)
		forward(caller, g.Addr, func(callee net.Conn) (io.Writer, io.Writer) {
			return writerFunc(func(p []byte) (int, error) { heard.add(p...); return callee.Write(p) }), caller
		})
	}))
	return func() (calls int64) {
		for _, heard := range connections.all() {
			frames := wire.NewFrameReader(bytes.NewReader(bytes.TrimPrefix(heard.all(), []byte(wire.GatewayProtocol))))
			for frame, err := frames.One(); err == nil; frame, err = frames.One() {
				if frame.Op == wire.OpTimestamps || frame.Op == wire.OpLookup && !bytes.Equal(frame.Body, wire.AppendQueries(nil, nil)) {
					calls++
				}
			}
		}
		return calls
	}
}

func (g *gateway) sendOnOneConnection(ctx context.Context, r *replica, lookup []byte, count int, answers awaitedFrame) {
	conn := framed.Dial(ctx, framed.Target{Address: r.address, ID: r.id, ClusterID: g.cluster.id, Gateway: g.Addr}, framed.Options{})
	for range count {
		conn.Send(wire.OpLookup, lookup, answers)
	}
}

// requireCredit sends more than one connection's credit to a frozen replica. The rest must wait, and be answered too.
func (g *gateway) requireCredit(r *replica, lookup []byte) {
	const count = 100
	c, credit := g.cluster, int64(connectionCredit/(len(lookup)+creditPerRead))
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	before, answers := g.forwarded(), make(awaitedFrame, count)
	r.Pause()
	g.sendOnOneConnection(ctx, r, lookup, count, answers)
	c.await("a connection's credit is forwarded", func() bool { return g.forwarded()-before >= credit })
	rest(ctx, 50*time.Millisecond)
	assert.LessOrEqual(c.t, g.forwarded()-before, credit+1, "one connection's unanswered reads")
	r.Resume()
	c.await("each lookup is answered", func() bool { return len(answers) == count })
	for range count {
		require.NoError(c.t, (<-answers).err)
	}
}

// holds sends a lookup many times to a frozen replica, and returns how many were not refused as too many.
// Each of those must be answered when it thaws.
func (g *gateway) holds(r *replica, lookup []byte, count int) int {
	perConnection := min(100, connectionCredit/(len(lookup)+creditPerRead))
	c := g.cluster
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	before, answers := g.forwarded(), make(awaitedFrame, count)
	r.Pause()
	for left := count; left > 0; left -= perConnection {
		g.sendOnOneConnection(ctx, r, lookup, min(left, perConnection), answers)
	}
	c.await("each lookup is forwarded or refused", func() bool { return int(g.forwarded()-before)+len(answers) == count })
	refused := len(answers)
	for range refused {
		require.ErrorIs(c.t, (<-answers).err, client.ErrOverloaded)
	}
	r.Resume()
	c.await("each lookup is answered", func() bool { return len(answers) == count-refused })
	for range count - refused {
		// The replica has limits of its own.
		if err := (<-answers).err; !errors.Is(err, client.ErrOverloaded) {
			require.NoError(c.t, err)
		}
	}
	return count - refused
}
