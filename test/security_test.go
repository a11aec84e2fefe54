package test

import (
	"crypto/tls"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/localcluster"
	"quarry.example/quarry/internal/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/tlsfolder"
)

// holder is someone with a certificate. A store's is for store 1.
type holder struct {
	*client.Client
	dir string
	tls *tls.Config
}

func (c *cluster) holder(role security.Role) holder {
	dir, err := c.Issue("test-"+string(role), security.Identity{Role: role, Stores: security.Stores{First: 1, Last: 1}})
	require.NoError(c.t, err)
	h := holder{dir: dir}
	h.tls, err = tlsfolder.Load(dir)
	require.NoError(c.t, err)
	h.Client, err = client.New(client.Config{Endpoints: c.Endpoints(), TLS: h.tls, Timeout: patience})
	require.NoError(c.t, err)
	c.t.Cleanup(h.Close)
	return h
}

func (h holder) report(r region.Region) error {
	answer := make(chan error, 1)
	reporter := h.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answer <- answers[0].Err }})
	defer reporter.Close()
	if err := reporter.Announce([]region.Report{{Region: r, Counter: 1}}, 0); err != nil {
		return err
	}
	return <-answer
}

func get(t *testing.T, config *tls.Config, url string) (status int, body string) {
	t.Helper()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: patience}
	response, err := browser.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	read, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(read)
}

func TestEachRoleMayDoOnlyItsOwnWork(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	announce(t, c.Client, regionOf(1, "", "m", 1, 10), regionOf(2, "m", "", 2, 10))
	c.checkRoles()
	gateway := c.startGateway()
	c.checkRoles()
	c.awaitTraffic(gateway)

	status, _ := get(t, &tls.Config{RootCAs: c.TLS.RootCAs}, "https://"+c.Replicas[0].HTTPAddr+"/metrics")
	require.Zero(t, status, "no certificate")
	fails(t, "check --endpoints and --tls", "status", "--endpoints", c.Replicas[0].Addr)
	fails(t, "needs the role replica", "meta", "--data", t.TempDir(), "--tls", c.holder(security.Reader).dir)
	fails(t, "needs the role gateway", "gateway", "--tls", c.holder(security.Store).dir)
}

func (c *cluster) checkRoles() {
	t := c.t
	ctx, web := t.Context(), "https://"+c.Replicas[0].HTTPAddr

	for _, role := range security.Roles {
		h := c.holder(role)
		allowedTo := func(what string, err error, allowed ...security.Role) {
			if role == security.Admin || slices.Contains(allowed, role) {
				require.NoError(t, err, "%s: %s", role, what)
			} else {
				require.ErrorIs(t, err, client.ErrDenied, "%s: %s", role, what)
			}
		}
		_, err := h.Locate(ctx, []byte("a"))
		allowedTo("look up", err, security.Roles...)
		_, err = h.Size(ctx, region.Range{})
		allowedTo("size", err, security.Roles...)
		allowedTo("report", h.report(regionOf(1, "", "m", 1, 10)), security.Store, security.Gateway)
		allowedTo("report for another store", h.report(regionOf(2, "m", "", 2, 10)), security.Gateway)
		allowedTo("register", h.RegisterStore(ctx, client.Store{ID: 1, Address: "127.0.0.1:1"}), security.Store)
		allowedTo("register another store", h.RegisterStore(ctx, client.Store{ID: 2, Address: "127.0.0.1:1"}))
		_, err = h.AllocateIDs(ctx, 1)
		allowedTo("take IDs", err, security.Store, security.Gateway)
		_, err = h.Timestamp(ctx)
		allowedTo("take a timestamp", err, security.Store, security.Feed, security.Gateway, security.Subscriber)
		_, err = h.SaveSubscription(ctx, client.NamedSubscription{Name: "search"})
		allowedTo("save a subscription", err, security.Feed, security.Subscriber)
		allowedTo("list a feed server", h.RegisterFeedServer(ctx, "127.0.0.1:1"), security.Feed)
		allowedTo("move the leadership", h.TransferLeader(ctx, 0))
		allowedTo("back up", h.Backup(ctx, io.Discard))
		if role != security.Admin {
			require.ErrorIs(t, h.RemoveMember(ctx, 3), client.ErrDenied)
		}

		for _, path := range []string{"/", "/metrics", "/overview", "/v1/status"} {
			status, body := get(t, h.tls, web+path)
			require.Equal(t, http.StatusOK, status, "%s: %s: %s", role, path, body)
		}
		status, _ := get(t, h.tls, web+"/debug/pprof/heap")
		require.Equal(t, role == security.Admin, status == http.StatusOK, role)
	}
}

func TestListeningBeyondLoopbackNeedsTLS(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	for _, server := range []string{"meta", "feed"} {
		fails(t, "--insecure", server, "--data", data, "--listen=0.0.0.0:0")
		fails(t, "--insecure", server, "--data", data, "--listen=127.0.0.1:0", "--http=:0")
	}
	fails(t, "--insecure", "gateway", "--listen=0.0.0.0:0")
	fails(t, "--advertise", "gateway", "--listen=0.0.0.0:0", "--insecure")
	for _, address := range []string{"host", "0.0.0.0:1", ":1", "host:", "host:banana", "host:99999"} {
		fails(t, "--advertise must name one host", "gateway", "--advertise="+address)
	}
	require.NoDirExists(t, data)
}
