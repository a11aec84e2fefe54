//go:build known

// Package cases shows where the example stores stall. Each test asserts a promise, and so fails. Its control leaves
// the trigger out. Only cases run in parallel, so that no control shares the machine with them.
package cases

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// cluster is one replica behind a proxy, one feed server and some stores.
type cluster struct {
	*client.Client
	t      *testing.T
	ctx    context.Context
	local  *localcluster.Cluster
	meta   *localcluster.Process
	stores []*localcluster.Process
	web    http.Transport
	// cuts is a set of *cut, and behind gives the address that each proxy leads to.
	cuts, behind sync.Map
}

func newCluster(t *testing.T, program string, stores uint64) *cluster {
	c := &cluster{t: t, ctx: t.Context(), web: http.Transport{MaxIdleConnsPerHost: 64}}
	c.local = harness.StartCluster(t, localcluster.Config{
		Replicas: 1, Unpinned: true,
		Prepare: func(p *localcluster.Process) error {
			if p.Role == localcluster.RoleMeta {
				p.Addr = c.proxy("meta", p.ListenAddr)
			}
			return nil
		},
	}).Cluster
	c.Client, c.meta = c.local.Client, c.local.Replicas[0]
	_, err := c.local.StartFeed()
	require.NoError(t, err, "set-up")
	for i := range stores {
		p, err := c.local.Spawn(localcluster.Spec{Role: localcluster.RoleStoreHost, Args: func(p *localcluster.Process) []string {
			p.SetBinary(harness.BuildExample(t, program))
			return []string{fmt.Sprint("-id=", i+1), "-first", "-data", p.DataDir, "-listen", p.Addr, "-http", p.HTTPAddr, "-endpoints", c.meta.Addr}
		}})
		require.NoError(t, err, "set-up")
		c.stores = append(c.stores, p)
		c.up(i + 1)
	}
	if stores > 0 {
		c.mustPut(1, "first", "x")
	}
	return c
}

func (c *cluster) store(id uint64) *localcluster.Process { return c.stores[id-1] }

// up starts a store, unless it runs, and waits until it answers.
func (c *cluster) up(id uint64) {
	require.NoError(c.t, c.store(id).Start(), "set-up")
	c.must("a store to start", 30*time.Second, func() bool {
		_, _, err := c.call(id, "OPTIONS", "first", "", 7*time.Second)
		return err == nil
	})
}

func (c *cluster) must(what string, d time.Duration, ok func() bool) {
	c.t.Helper()
	if !harness.Within(d, ok) {
		c.t.Fatalf("set-up: waited %v for %s", d, what)
	}
}

// call follows redirects straight to the store, past any proxy.
func (c *cluster) call(store uint64, method, key, value string, limit time.Duration) (int, string, error) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	address := c.store(store).HTTPAddr
	for range 6 {
		r, _ := http.NewRequestWithContext(ctx, method, "http://"+address+"/keys/"+key, strings.NewReader(value))
		answer, err := c.web.RoundTrip(r)
		if err != nil {
			return 0, "", err
		}
		body, err := io.ReadAll(answer.Body)
		answer.Body.Close()
		if answer.StatusCode != http.StatusTemporaryRedirect {
			return answer.StatusCode, string(body), err
		}
		to, _ := answer.Location()
		address = to.Host
		if target, ok := c.behind.Load(address); ok {
			address = target.(string)
		}
	}
	return http.StatusTemporaryRedirect, "redirected six times", nil
}

func (c *cluster) ask(store uint64, method, key, value string) (string, error) {
	code, body, err := c.call(store, method, key, value, 7*time.Second)
	if err == nil && code != http.StatusOK {
		err = fmt.Errorf("%d %s", code, strings.TrimSpace(body))
	}
	return body, err
}

func (c *cluster) put(store uint64, key, value string) (string, error) {
	return c.ask(store, "PUT", key, value)
}

func (c *cluster) get(store uint64, key string) (string, error) { return c.ask(store, "GET", key, "") }

func (c *cluster) mustPut(store uint64, key, value string) {
	c.t.Helper()
	c.must("a write to "+key, 20*time.Second, func() bool { _, err := c.put(store, key, value); return err == nil })
}

// noCrash fails the test if a process has ended by itself.
func (c *cluster) noCrash() { require.NoError(c.t, context.Cause(c.local.Context())) }

func (c *cluster) region(key string) region.Region {
	span, _ := c.Locate(c.ctx, []byte(key))
	return span.Region
}

func (c *cluster) regions() (all []region.Region) {
	for span, err := range c.Scan(c.ctx, region.Range{}, region.Filter{}) {
		if err != nil {
			return nil
		}
		all = append(all, span.Region.Clone())
	}
	return all
}

func show(r region.Region) string {
	return fmt.Sprintf("region %d [%s,%s) %+v term %d leader %d peers %v learners %v lagging %v, %d bytes", r.ID, r.Range.Start, r.Range.End, r.Epoch, r.Term, r.Leader, r.Peers, r.Learners(), r.Lagging(), r.Bytes)
}

// order gives the region of a key an order until one is done, or steps returns none.
func (c *cluster) order(key string, steps func(*client.Order) []client.Step) {
	c.t.Helper()
	var last any
	if !harness.Within(40*time.Second, func() bool {
		o := client.Order{Region: c.region(key)}
		if o.Steps = steps(&o); len(o.Steps) == 0 {
			return true
		}
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		id, err := c.AddOrder(ctx, o)
		if err == nil {
			o, err = c.AwaitOrder(ctx, id)
		}
		last = fmt.Sprint(o.Outcome, o.Detail, err)
		return err == nil && o.Outcome.String() == "done"
	}) {
		c.t.Fatalf("set-up: an order for %s: %v", show(c.region(key)), last)
	}
}

// place gives the region of a key these peers, of which the first leads.
func (c *cluster) place(key string, peers ...uint64) {
	c.t.Helper()
	c.order(key, func(o *client.Order) []client.Step { return client.MoveSteps(&o.Region, peers, peers[0]) })
}

func (c *cluster) split(keys ...string) {
	c.t.Helper()
	c.order(keys[0], func(o *client.Order) []client.Step {
		if string(o.Region.Range.Start) == keys[0] {
			return nil
		}
		step := client.Step{Kind: client.Split}
		for _, key := range keys {
			step.Keys = append(step.Keys, []byte(key))
		}
		return []client.Step{step}
	})
}

// add gives the region of a key an order, and does not wait for it.
func (c *cluster) add(key string, steps ...client.Step) (id uint64) {
	c.t.Helper()
	c.must("an order to be taken", 10*time.Second, func() bool {
		var err error
		id, err = c.AddOrder(c.ctx, client.Order{Region: c.region(key), Steps: steps})
		return err == nil
	})
	return id
}
