//go:build known

package cases

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A node of v0.5.0 is upgraded while a region is on its way there from another.
func TestZS10_AMoveEndsThoughItsTakerIsUpgraded(t *testing.T) { restartTaker(t, "node") }

func TestZS10_Control(t *testing.T) { restartTaker(t, "fifth/node") }

func restartTaker(t *testing.T, binary string) {
	must(t, buildFifth())
	k := newCluster(t, 1)
	start := func(id int) *process {
		node := k.newProcess(fmt.Sprint("store", id), "fifth/node")
		node.args = []string{fmt.Sprint("-id=", id), "-first", "-data", node.data, "-endpoints", k.endpoints()[0], "-listen", node.address, "-http", node.http}
		return node.start()
	}
	giver, c := start(1), k.connect()
	serves := func() bool {
		request, err := http.NewRequestWithContext(k.ctx, http.MethodPut, "http://"+giver.http+"/keys/x", strings.NewReader("v"))
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	eventually(t, "the giver serves", serves)
	taker := start(2)
	k.awaitOrderTakers(c, 2)

	var sent, restarted atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !restarted.Load() {
			sent.Store(true)
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: taker.http}).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	must(t, c.ChangeStoreLabels(k.ctx, 2, map[string]string{"http": proxy.Listener.Addr().String()}))
	k.mustRun("order", "move", fmt.Sprint(k.at(c, "x").ID), "1", "2", "--no-wait")
	eventually(t, "the region is sent", sent.Load)
	taker.kill()
	taker.binary = binary
	taker.start()
	if restarted.Store(true); !within(30*time.Second, serves) {
		t.Error("nobody serves the keys")
	}
}
