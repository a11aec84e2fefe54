package stores

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

func TestTheExampleNodeChecksWhoCallsItsHTTPPort(t *testing.T) {
	t.Parallel()
	binary, c := harness.BuildExample(t, "node"), harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true, TLS: true})
	issue := func(id security.Identity) string {
		dir, err := c.Issue(fmt.Sprint("node-", id.Role, id.Stores.First), id)
		require.NoError(t, err)
		return dir
	}
	for id := uint64(1); id <= 2; id++ {
		dir := issue(security.Identity{Role: security.Store, Stores: security.Stores{First: id, Last: id}})
		harness.StartProgram(t, binary, fmt.Sprint("-id=", id), "-first", "-data", t.TempDir(), "-tls", dir, "-endpoints", c.Endpoints()[0])
		c.AwaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	}
	stores, err := c.Client.Stores(t.Context())
	require.NoError(t, err)
	as := func(role security.Role) *tls.Config {
		config, err := tlsfolder.Load(issue(security.Identity{Role: role}))
		require.NoError(t, err)
		return config
	}
	call := func(config *tls.Config, method, url, host string) (status int, body string) {
		request, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("secret"))
		request.Host = host
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
		if err != nil {
			return 0, ""
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(text)
	}
	address, subscriber := stores[0].Labels["http"], as(security.Subscriber)
	key := "https://" + address + "/keys/x"
	require.Eventually(t, func() bool { status, _ := call(c.TLS, http.MethodPut, key, ""); return status == http.StatusOK }, harness.Patience, 10*time.Millisecond)

	for name, test := range map[string]struct {
		config            *tls.Config
		method, url, host string
		want              int
	}{
		"plain HTTP":            {nil, http.MethodGet, "http://" + address + "/keys/x", "", http.StatusBadRequest},
		"no certificate":        {&tls.Config{RootCAs: c.TLS.RootCAs, MinVersion: tls.VersionTLS13}, http.MethodGet, key, "", 0},
		"a reader of the map":   {as(security.Reader), http.MethodGet, key, "", http.StatusForbidden},
		"a subscriber's write":  {subscriber, http.MethodPut, key, "", http.StatusForbidden},
		"a subscriber's region": {subscriber, http.MethodPost, "https://" + address + "/stores/1", "", http.StatusForbidden},
		"a foreign host":        {c.TLS, http.MethodGet, key, "elsewhere.invalid", http.StatusForbidden},
	} {
		status, _ := call(test.config, test.method, test.url, test.host)
		require.Equal(t, test.want, status, name)
	}

	// Nodes call each other, and redirect, with TLS.
	require.Eventually(t, func() bool {
		span, err := c.Client.Locate(t.Context(), nil)
		_, _ = c.Client.AddOrder(t.Context(), client.Order{Region: span.Region, Steps: client.MoveSteps(&span.Region, []uint64{2}, 2)})
		return err == nil && span.Leader == 2
	}, harness.Patience, 50*time.Millisecond)
	_, value := call(subscriber, http.MethodGet, key, "")
	require.Equal(t, "secret", value)
}
