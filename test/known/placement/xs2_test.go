//go:build known

package cases

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// A second sink is started beside a healthy one, and cannot deliver.
func secondSinkFails(t *testing.T, to, complaint string) {
	k, put := fedCluster(t)
	hook := newReceiver(t, "Quarry-Subscription-Id", nil)
	k.mustRun("subscription", "create", "out")
	k.startSink("first", hook.url)
	eventually(t, "a marker comes", hook.passed(put("a")))
	second := k.startSink("second", to)
	eventually(t, "the second sink complains", func() bool { return strings.Contains(second.log(), complaint) })
	if !within(30*time.Second, hook.passed(put("b"))) {
		t.Error("the healthy sink has stopped")
	}
}

func unauthorized(t *testing.T) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	t.Cleanup(server.Close)
	return server
}

func TestXS2_ASinkWithAStaleTokenEndsNoOther(t *testing.T) {
	secondSinkFails(t, unauthorized(t).URL, "401 Unauthorized")
}

// Its handshake fails, so it never gets as far as a request.
func TestXS2_Control(t *testing.T) {
	secondSinkFails(t, "https://"+unauthorized(t).Listener.Addr().String(), "waiting for the webhook")
}
