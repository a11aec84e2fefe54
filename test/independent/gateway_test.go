package independent

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// gateway is one gateway's process, through all its restarts.
type gateway struct {
	*localcluster.Process
	cluster *cluster
	id      uint64
	// address is the one that it advertises, which is a proxy's.
	address string
	// earlier is what its earlier lives forwarded.
	earlier int64
	// named counts the requests sent to it by name, and not by a Go client's choice.
	named atomic.Int64

	mu    sync.Mutex
	conns map[*replica]*framed.Conn
}

func (c *cluster) spawnGateway(id uint64) *gateway {
	g := &gateway{cluster: c, id: id, conns: map[*replica]*framed.Conn{}}
	g.Process = c.spawn(localcluster.RoleGateway, func(p *localcluster.Process) []string {
		g.address = c.network.advertise(c.t, id, p.Addr)
		return []string{"gateway", "--listen", p.Addr, "--advertise", g.address, "--http", p.HTTPAddr, "--config", c.settingsPath}
	})
	return g
}

var requestsMetric = regexp.MustCompile(`(?m)^quarry_gateway_requests_total (\S+)$`)

// forwarded counts the requests that the gateway says it has passed on. It must be running.
func (g *gateway) forwarded() int64 {
	var found [][]byte
	g.cluster.await(g.Name+" gives its metrics", func() bool {
		found = requestsMetric.FindSubmatch(fetch(g.cluster.ctx, "http://"+g.HTTPAddr+"/metrics"))
		return found != nil
	})
	count, err := strconv.ParseFloat(string(found[1]), 64)
	require.NoError(g.cluster.t, err)
	return g.earlier + int64(count)
}

// chosen is no more than the requests that it has forwarded for Go clients.
func (g *gateway) chosen() int64 {
	forwarded := g.forwarded()
	return forwarded - g.named.Load()
}

// fetch is nil if the page cannot be had.
func fetch(ctx context.Context, url string) []byte {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil {
		return nil
	}
	return page
}

func (c *cluster) forwarded() (sum int64) {
	for _, g := range c.gateways {
		sum += g.forwarded()
	}
	return sum
}

// awaitListing waits until each of replicas lists each of gateways, or until none lists any.
func (c *cluster) awaitListing(replicas []*replica, gateways []*gateway, listed bool) {
	c.t.Helper()
	for _, r := range replicas {
		for _, g := range gateways {
			c.await(r.Name+" lists "+g.Name+": "+strconv.FormatBool(listed), func() bool {
				status := c.status(r)
				return status != nil && slices.Contains(status.GetGateways(), g.address) == listed
			})
		}
	}
}
