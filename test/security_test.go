package test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/survey"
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
	require.Equal(t, http.StatusForbidden, status, "no certificate")
	fails(t, "check --endpoints and --tls", "status", "--endpoints", c.Replicas[0].Addr)
	fails(t, "needs the role replica", "meta", "--data", t.TempDir(), "--tls", c.holder(security.Reader).dir)
	fails(t, "needs the role gateway", "gateway", "--tls", c.holder(security.Store).dir)
}

func TestAnAdministratorsToolFencesNoLiveStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, TLS: true, Unpinned: true})
	process, tool, record := c.holder(security.Store), c.holder(security.Admin), client.Store{ID: 1, Address: "store.invalid:7600"}
	require.NoError(t, process.RegisterStore(t.Context(), record))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, tool.RegisterStore(ctx, record))
	_, err := process.Timestamp(t.Context())
	require.NoError(t, err)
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
		_, err = h.SaveSubscription(ctx, client.NamedSubscription{Name: string(role)})
		allowedTo("save a subscription", err, security.Feed, security.Subscriber)
		allowedTo("list a feed server", h.RegisterFeedServer(ctx, "127.0.0.1:1"), security.Feed)
		require.Eventually(t, func() bool { err = h.TransferLeader(ctx, 0); return !notNow.MatchString(fmt.Sprint(err)) }, patience, 10*time.Millisecond)
		allowedTo("move the leadership", err)
		allowedTo("back up", h.Backup(ctx, io.Discard))
		allowedTo("end a cordon", h.UncordonStore(ctx, 1))
		allowedTo("save a rule", h.SaveRule(ctx, placement.Rule{Name: "r"}))
		allowedTo("drop a rule", h.DropRule(ctx, "r"))
		allowedTo("change the planners' settings", h.SetPlannerSettings(ctx, placement.Settings{}))
		allowedTo("speak as a planner", h.ReleasePlannerLease(ctx, 1))
		if role != security.Admin {
			require.ErrorIs(t, h.RemoveMember(ctx, 3), client.ErrDenied)
		}

		for _, path := range []string{"/", "/metrics", "/overview", "/v1/status", "/v1/placement", "/v1/planners"} {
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

// wrongServer listens with a certificate of the cluster, and counts the handshakes that diallers
// break off and those that they finish.
type wrongServer struct {
	address            string
	refused, completed atomic.Int32
}

func (c *cluster) wrongServer(address string, role security.Role) *wrongServer {
	config := c.holder(role).tls
	config.NextProtos = []string{"h2"}
	listener, err := net.Listen("tcp", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	s := &wrongServer{address: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if err := tls.Server(conn, config).Handshake(); err == nil {
				s.completed.Add(1)
			} else if strings.Contains(err.Error(), "bad certificate") {
				s.refused.Add(1)
			}
			_ = conn.Close()
		}
	}()
	return s
}

func (s *wrongServer) requireRefused(t *testing.T) {
	t.Helper()
	require.Eventually(t, func() bool { return s.refused.Load()+s.completed.Load() > 0 }, patience, 10*time.Millisecond)
	require.Zero(t, s.completed.Load())
}

func TestEveryDiallerChecksWhomItReached(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	ctx, anywhere := t.Context(), "127.0.0.1:0"

	notReplica := c.wrongServer(anywhere, security.Feed)
	_, table, _ := run(t, "status", "--tls", c.TLSDir, "--endpoints", notReplica.address)
	require.Contains(t, table, "must have the role replica")
	lost, err := client.New(client.Config{Endpoints: []string{notReplica.address}, TLS: c.TLS, Timeout: time.Second})
	require.NoError(t, err)
	defer lost.Close()
	_, err = lost.Timestamp(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	notReplica.requireRefused(t)

	notGateway := c.wrongServer(anywhere, security.Replica)
	_, err = framed.Dial(ctx, framed.Target{Gateway: notGateway.address}, framed.Options{TLS: c.TLS}).Call(wire.OpStatus, nil)
	require.ErrorContains(t, err, "must have the role gateway")

	notFeed := c.wrongServer(anywhere, security.Store)
	require.ErrorContains(t, survey.Feeds(ctx, []string{notFeed.address}, c.TLS, nil)[0].Err, "must have the role feed")
	notFeed = c.wrongServer(anywhere, security.Store)
	require.NoError(t, c.Client.RegisterFeedServer(ctx, notFeed.address))
	subscribing, stop := context.WithCancel(ctx)
	go func() { _, _ = c.Client.Subscribe(subscribing, client.SubscribeOptions{}) }()
	notFeed.requireRefused(t)
	stop()

	// The first holds the certificate of store 1, and a gateway may report for any store.
	notStores := []*wrongServer{c.wrongServer(anywhere, security.Store), c.wrongServer(anywhere, security.Gateway)}
	for i, s := range notStores {
		c.registered(client.Store{ID: uint64(2 + i), Address: s.address})
	}
	notPeer := c.wrongServer(anywhere, security.Subscriber)
	require.NoError(t, c.Client.RegisterFeedServer(ctx, notPeer.address))
	_, err = c.StartFeed()
	require.NoError(t, err)
	for _, s := range append(notStores, notPeer) {
		s.requireRefused(t)
	}
}

func TestReplicasAndGatewaysCheckTheReplicaThatTheyReach(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	c.Client.Close()
	c.Replicas[2].Kill()
	notReplica := c.wrongServer(c.Replicas[2].Addr, security.Gateway)
	notReplica.requireRefused(t)

	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	notReplica = c.wrongServer(c.Replicas[0].Addr, security.Gateway)
	_, err := c.StartGateway()
	require.NoError(t, err)
	notReplica.requireRefused(t)
}

// The steps are those of docs/operations.md, with one replica down at a time.
func TestMovingToANewAuthorityShutsAHolderOut(t *testing.T) {
	dir := t.TempDir()
	c := startCluster(t, localcluster.Config{TLS: true, Dir: dir})
	announce(t, c.Client, regionOf(1, "", "", 1, 10))
	folder := func(name string) string { return filepath.Join(dir, "certs", name) }
	trust := func(holder string, authorities ...string) {
		var text []byte
		for _, name := range authorities {
			certificate, err := os.ReadFile(filepath.Join(folder(name), "ca.crt"))
			require.NoError(t, err)
			text = append(text, certificate...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(holder, "ca.crt"), text, 0o644))
	}
	eachReplica := func(change func(holder string)) {
		for _, replica := range c.Replicas {
			change(folder(replica.Name))
			replica.Kill()
			require.NoError(t, replica.Start())
			require.Eventually(t, func() bool {
				code, _, _ := run(t, c.aimed("status")...)
				return code == 0
			}, patience, 20*time.Millisecond)
			c.quarry("locate", "a")
		}
	}
	unwanted := c.holder(security.Reader).dir
	succeeds(t, "certs", "reader", folder("first"), "--ca", folder("ca2"))
	trust(unwanted, "ca", "ca2")
	status := []string{"status", "--tls", unwanted, "--endpoints", strings.Join(c.Endpoints(), ",")}

	trust(c.TLSDir, "ca", "ca2")
	eachReplica(func(holder string) { trust(holder, "ca", "ca2") })
	succeeds(t, "certs", "admin", c.TLSDir, "--hosts=127.0.0.1,localhost", "--ca", folder("ca2"))
	eachReplica(func(holder string) {
		succeeds(t, "certs", "replica", holder, "--hosts=127.0.0.1,localhost", "--ca", folder("ca2"))
	})
	succeeds(t, status...)

	trust(c.TLSDir, "ca2")
	eachReplica(func(holder string) { trust(holder, "ca2") })
	fails(t, "--tls", status...)
	config, err := tlsfolder.Load(unwanted)
	require.NoError(t, err)
	for _, replica := range c.Replicas {
		code, _ := get(t, config, "https://"+replica.HTTPAddr+"/metrics")
		// Go offers no certificate that the server has said it would not trust.
		require.Equal(t, http.StatusForbidden, code)
	}
}
