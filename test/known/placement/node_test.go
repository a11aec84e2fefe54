//go:build known

package cases

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// startNodes starts count of examples/node. Store n is at n-1, and the first has all keys.
func (k *cluster) startNodes(c *client.Client, count int) (nodes []*process) {
	for id := 1; id <= count; id++ {
		p := k.newProcess(fmt.Sprint("node", id), "node")
		p.args = []string{"-id", fmt.Sprint(id), "-data", p.data, "-listen", p.address, "-http", p.http, "-endpoints", strings.Join(k.endpoints(), ","), fmt.Sprint("-first=", id == 1)}
		nodes = append(nodes, p.start())
		k.awaitOrderTakers(c, id)
		eventually(k.t, "the first region is in the map", func() bool { return k.at(c, "a").ID != 0 })
	}
	return nodes
}

// at returns a key's region, or the zero Region.
func (k *cluster) at(c *client.Client, key string) region.Region {
	span, _ := c.Locate(k.ctx, []byte(key))
	return span.Region
}

// order gives an order for a key's region, and waits for its end.
func (k *cluster) order(c *client.Client, kind, key string, args ...string) {
	k.t.Helper()
	k.mustRun(append([]string{"order", kind, fmt.Sprint(k.at(c, key).ID)}, args...)...)
}

// store returns a store as it is listed, or the zero Store.
func (k *cluster) store(c *client.Client, id uint64) client.Store {
	stores, _ := c.AllStores(k.ctx)
	if at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == id }); at >= 0 {
		return stores[at]
	}
	return client.Store{}
}

// request returns the body of a node's answer, and whether that is a success.
func (p *process) request(method, key, value string) (string, bool) {
	request, err := http.NewRequest(method, "http://"+p.http+"/keys/"+key, strings.NewReader(value))
	must(p.k.t, err)
	response, err := (&http.Client{Timeout: 5 * time.Second}).Do(request)
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return strings.TrimSpace(string(body)), err == nil && response.StatusCode == http.StatusOK
}

func (p *process) put(key, value string) {
	p.k.t.Helper()
	eventually(p.k.t, p.name+" confirms a write", func() bool { _, ok := p.request(http.MethodPut, key, value); return ok })
}

func (p *process) serves(key, value string) bool {
	body, ok := p.request(http.MethodGet, key, "")
	return ok && body == value
}
