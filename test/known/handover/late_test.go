//go:build known

package cases

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// slowLinkTo holds the requests that other nodes send to a node until release is called.
func (k *cluster) slowLinkTo(id uint64) (held *atomic.Int64, release func()) {
	listener, open := k.listen(), make(chan struct{})
	held = new(atomic.Int64)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: k.nodes[id].http})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		held.Add(1)
		<-open
		proxy.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }()
	k.t.Cleanup(func() { _ = server.Close() })
	k.mustRun("store", "label", fmt.Sprint(id), "http="+listener.Addr().String())
	return held, sync.OnceFunc(func() { close(open) })
}

func (k *cluster) leader() *process {
	for line := range strings.Lines(k.mustRun("status")) {
		for _, p := range k.replicas {
			if strings.Contains(line, p.listed()) && strings.Contains(line, "leader") {
				return p
			}
		}
	}
	k.t.Fatal("no leader")
	return nil
}

func lateHeartbeat(t *testing.T, cutOff bool) {
	k := newCluster(t, 3, behindGate)
	k.startNode(1, "-first").put("a", "old")
	k.startNode(2)
	k.mustRun("order", "add-peer", k.id("a"), "2")
	held, release := k.slowLinkTo(2)
	_, err := k.AddOrder(k.ctx, client.Order{Region: k.at("a"), Steps: []client.Step{{Kind: client.TransferLeader, Store: 2}}})
	must(t, err)
	k.eventually("the step has begun", func() bool { return held.Load() > 0 })
	leader := k.leader()
	if cutOff {
		leader.gate.cut(dialledBy(k.nodes[1]))
	}
	time.Sleep(1500 * time.Millisecond)
	release()
	k.eventually("store 2 leads", func() bool { return k.at("a").Leader == 2 })
	k.nodes[2].put("a", "confirmed")
	time.Sleep(time.Second)
	k.nodes[2].kill()
	k.reset()
	leader.gate.cut(nil)
	k.awaitDown(2)
	t.Log(describe(k.at("a")))
	if output, err := k.run("store", "remove", "2"); err == nil {
		status, body := k.nodes[1].get("a")
		t.Errorf("the store with the only copy was removed without --give-up-keys: %s\nGET gives %d %q", output, status, body)
	} else {
		t.Log(output)
	}
}

func TestTF3_ALateHeartbeatDoesNotHideTheOnlyCopy(t *testing.T) { lateHeartbeat(t, true) }
func TestTF3_Control(t *testing.T)                              { lateHeartbeat(t, false) }
