//go:build known

package cases

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"quarry.example/quarry/client"
)

// Giving up a dead store that never had a region costs subscribers nothing.
func TestPL14_GivingUpADeadTakerExpiresNoFeed(t *testing.T) { loseTheTaker(t, true) }

// The taker is started again.
func TestPL14_Control(t *testing.T) { loseTheTaker(t, false) }

func loseTheTaker(t *testing.T, forGood bool) {
	k := newCluster(t, 1)
	c := k.connect()
	k.server("feed", "feed", "feed").start()
	giver, taker := k.startNode(1), k.startNode(2)
	k.awaitOrderTakers(c, 2)
	before, err := c.Timestamp(k.ctx)
	must(t, err)
	write := func() bool {
		request, err := http.NewRequestWithContext(k.ctx, http.MethodPut, "http://"+giver.http+"/keys/a", strings.NewReader("value"))
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	eventually(t, "the key is written", func() bool { return write() && k.at(c, "a").ID != 0 })

	// The way to the taker passes the offer, and loses the region.
	var sent atomic.Bool
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: taker.http})
	way := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			sent.Store(true)
			panic(http.ErrAbortHandler)
		}
		onward.ServeHTTP(w, r)
	}))
	defer way.Close()
	k.mustRun("store", "label", "2", "http="+way.Listener.Addr().String())
	k.mustRun("order", "move", fmt.Sprint(k.at(c, "a").ID), "1", "2", "--no-wait")
	eventually(t, "the region is on its way", sent.Load)
	if taker.kill(); forGood {
		within(3*patience, func() bool {
			stores, _ := c.Stores(k.ctx)
			return slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == 2 && s.Down })
		})
		k.mustRun("store", "remove", "2", "--give-up-keys")
		k.mustRun("survey", "--give-up-keys")
	} else {
		taker.start()
	}
	eventually(t, "the key is written again", write)

	now, err := c.Timestamp(k.ctx)
	must(t, err)
	feed, err := c.Subscribe(k.ctx, client.SubscribeOptions{After: before})
	if err == nil {
		defer feed.Close()
	}
	for batch := (client.Batch{}); err == nil && batch.Resolved < now; {
		batch, err = feed.Next()
	}
	if err != nil {
		t.Error("no change was lost, but a subscriber has:", err)
	}
}

func (k *cluster) startNode(id int) *process {
	p := k.newProcess(fmt.Sprint("node", id), "node")
	p.args = []string{
		fmt.Sprint("-id=", id), fmt.Sprint("-first=", id == 1), "-data", p.data, "-listen", p.address, "-http", p.http, "-endpoints", strings.Join(k.endpoints(), ","),
	}
	return p.start()
}
