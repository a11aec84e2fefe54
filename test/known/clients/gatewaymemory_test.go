//go:build known

package cases

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// P11, A4: no reader exhausts a server's memory. A gateway keeps every answer that a paused router has yet to read.
func TestCL7_PausedRoutersCostAGatewayLittleMemory(t *testing.T) { pausedRouters(t, true) }

// In the control the routers go straight to the replica.
func TestCL7_Control(t *testing.T) { pausedRouters(t, false) }

func pausedRouters(t *testing.T, throughGateway bool) {
	// A replica allows all its clients 256 MiB of unwritten answers. The collector may double that.
	const routers, keyBytes, mostMiB = 6, 4 << 10, 600
	k := newCluster(t, 1)
	key := func(i int) string { return fmt.Sprintf("%s%03d", strings.Repeat("k", keyBytes-3), i) }
	var pieces []region.Report
	var queries []region.Query
	for i := range 128 {
		pieces = append(pieces, report(uint64(1+i), keys(key(i), key(i+1)), 1, 1))
		queries = append(queries, region.Query{By: region.ByID, ID: uint64(1 + i)})
	}
	k.save(k.newStore(1), pieces...)

	server, front := k.replicas[0], k.newProxy(k.replicas[0].address)
	way := func(config *client.Config) { config.Endpoints, config.OnlyEndpoints = []string{front.address}, true }
	if throughGateway {
		server, front = k.startGatewayBehindProxy()
		way = func(*client.Config) {}
	}
	var clients []*client.Client
	for range routers {
		c := k.connect(way)
		for range 5 {
			_, err := c.Lookup(k.ctx, queries)
			must(t, err)
			time.Sleep(20 * time.Millisecond)
		}
		clients = append(clients, c)
	}

	before := residentMiB(server)
	front.stalled.Store(true)
	for _, c := range clients {
		for range 150 {
			c.LookupFunc(k.ctx, queries, func([]region.Span, error) {})
		}
	}
	most := before
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		most = max(most, residentMiB(server))
	}
	t.Logf("quarry %s grew from %d MiB to %d, and has %d after 10 s", server.args[0], before, most, residentMiB(server))
	if most-before > mostMiB {
		t.Errorf("%d routers that stopped reading cost the server %d MiB", routers, most-before)
	}
}

func residentMiB(p *process) (mib int) {
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid))
	must(p.t, err)
	var size, resident int
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return resident * os.Getpagesize() >> 20
}
