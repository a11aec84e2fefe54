//go:build known

package cases

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// A second sink is started beside a healthy one, with the address of an HTTPS port that it cannot use.
func secondSinkFails(t *testing.T, scheme, complaint string) {
	k, put := fedCluster(t)
	hook, secured := newReceiver(t, "Quarry-Subscription-Id", nil), httptest.NewTLSServer(http.NotFoundHandler())
	defer secured.Close()
	k.mustRun("subscription", "create", "out")
	k.startSink("first", hook.url)
	eventually(t, "a marker comes", hook.passed(put("a")))
	second := k.startSink("second", scheme+"://"+secured.Listener.Addr().String())
	eventually(t, "the second sink complains", func() bool { return strings.Contains(second.log(), complaint) })
	if !within(30*time.Second, hook.passed(put("b"))) {
		t.Error("the healthy sink has stopped")
	}
}

func TestZF2_ASinkWithTheWrongSchemeEndsNoOther(t *testing.T) {
	secondSinkFails(t, "http", "400 Bad Request")
}

// Its handshake fails, so it never gets as far as a request.
func TestZF2_Control(t *testing.T) { secondSinkFails(t, "https", "waiting for the webhook") }
