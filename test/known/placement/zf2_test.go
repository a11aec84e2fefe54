//go:build known

package cases

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// A second sink is started beside a healthy one, with a header for which the webhook fails every request.
func secondSinkFails(t *testing.T, status int) {
	k, put := fedCluster(t)
	hook := newReceiver(t, "Quarry-Subscription-Id", nil)
	behind, err := url.Parse(strings.TrimSuffix(hook.url, "/hook"))
	require.NoError(t, err)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Token") == "wrong" {
			w.WriteHeader(status)
			return
		}
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, request)
	}))
	defer front.Close()
	k.mustRun("subscription", "create", "out")
	k.startSink("first", front.URL+"/hook")
	eventually(t, "a marker comes", hook.passed(put("a")))
	second := k.startSink("second", front.URL+"/hook", "--header=Token: wrong")
	eventually(t, "the second sink complains", func() bool { return strings.Contains(second.log(), "answered "+strconv.Itoa(status)) })
	if !harness.Within(30*time.Second, hook.passed(put("b"))) {
		t.Error("the healthy sink has stopped")
	}
}

func TestZF2_ASinkWithAWrongHeaderEndsNoOther(t *testing.T) {
	secondSinkFails(t, http.StatusBadRequest)
}

// This answer is known to be about the sender.
func TestZF2_Control(t *testing.T) { secondSinkFails(t, http.StatusUnauthorized) }
