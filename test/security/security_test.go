package security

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
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

func TestEachRoleMayDoOnlyItsOwnWork(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	harness.Announce(t, c.Client, harness.RegionOf(1, "", "m", 1, 10), harness.RegionOf(2, "m", "", 2, 10))
	checkRoles(c)
	gateway := c.AddGateway()
	checkRoles(c)
	c.AwaitTraffic(gateway)

	status, _ := harness.Get(t, &tls.Config{RootCAs: c.TLS.RootCAs}, "https://"+c.Replicas[0].HTTPAddr+"/metrics")
	require.Equal(t, http.StatusForbidden, status, "no certificate")
	harness.Fails(t, "check --endpoints and --tls", "status", "--endpoints", c.Replicas[0].Addr)
	harness.Fails(t, "needs the role replica", "meta", "--data", t.TempDir(), "--tls", c.Holder(security.Reader).Dir)
	harness.Fails(t, "needs the role gateway", "gateway", "--tls", c.Holder(security.Store).Dir)
}

func TestAnAdministratorsToolFencesNoLiveStore(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, TLS: true, Unpinned: true})
	process, tool, record := c.Holder(security.Store), c.Holder(security.Admin), client.Store{ID: 1, Address: "store.invalid:7600"}
	require.NoError(t, process.RegisterStore(t.Context(), record))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, tool.RegisterStore(ctx, record))
	_, err := process.Timestamp(t.Context())
	require.NoError(t, err)
}

func checkRoles(c *harness.Rig) {
	t := c.T
	ctx, web := t.Context(), "https://"+c.Replicas[0].HTTPAddr

	for _, role := range security.Roles {
		h := c.Holder(role)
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
		allowedTo("report", h.Report(harness.RegionOf(1, "", "m", 1, 10)), security.Store, security.Gateway)
		allowedTo("report for another store", h.Report(harness.RegionOf(2, "m", "", 2, 10)), security.Gateway)
		allowedTo("register", h.RegisterStore(ctx, client.Store{ID: 1, Address: "127.0.0.1:1"}), security.Store)
		allowedTo("register another store", h.RegisterStore(ctx, client.Store{ID: 2, Address: "127.0.0.1:1"}))
		_, err = h.AllocateIDs(ctx, 1)
		allowedTo("take IDs", err, security.Store, security.Gateway)
		_, err = h.Timestamp(ctx)
		allowedTo("take a timestamp", err, security.Store, security.Feed, security.Gateway, security.Subscriber)
		_, err = h.SaveSubscription(ctx, client.NamedSubscription{Name: string(role)})
		allowedTo("save a subscription", err, security.Feed, security.Subscriber)
		allowedTo("list a feed server", h.RegisterFeedServer(ctx, "127.0.0.1:1"), security.Feed)
		require.Eventually(t, func() bool { err = h.TransferLeader(ctx, 0); return !harness.NotNow.MatchString(fmt.Sprint(err)) }, harness.Patience, 10*time.Millisecond)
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
			status, body := harness.Get(t, h.TLS, web+path)
			require.Equal(t, http.StatusOK, status, "%s: %s: %s", role, path, body)
		}
		status, _ := harness.Get(t, h.TLS, web+"/debug/pprof/heap")
		require.Equal(t, role == security.Admin, status == http.StatusOK, role)
	}
}

func TestListeningBeyondLoopbackNeedsTLS(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	for _, server := range []string{"meta", "feed"} {
		harness.Fails(t, "--insecure", server, "--data", data, "--listen=0.0.0.0:0")
		harness.Fails(t, "--insecure", server, "--data", data, "--listen=127.0.0.1:0", "--http=:0")
	}
	harness.Fails(t, "--insecure", "gateway", "--listen=0.0.0.0:0")
	harness.Fails(t, "--advertise", "gateway", "--listen=0.0.0.0:0", "--insecure")
	for _, address := range []string{"host", "0.0.0.0:1", ":1", "host:", "host:banana", "host:99999"} {
		harness.Fails(t, "--advertise must name one host", "gateway", "--advertise="+address)
	}
	require.NoDirExists(t, data)
}

// wrongServer listens with a certificate of the cluster, and counts the handshakes that diallers
// break off and those that they finish.
type wrongServer struct {
	address            string
	refused, completed atomic.Int32
}

func startWrongServer(c *harness.Rig, address string, role security.Role) *wrongServer {
	config := c.Holder(role).TLS
	config.NextProtos = []string{"h2"}
	listener, err := net.Listen("tcp", address)
	require.NoError(c.T, err)
	c.T.Cleanup(func() { _ = listener.Close() })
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
	require.Eventually(t, func() bool { return s.refused.Load()+s.completed.Load() > 0 }, harness.Patience, 10*time.Millisecond)
	require.Zero(t, s.completed.Load())
}

func TestEveryDiallerChecksWhomItReached(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	ctx, anywhere := t.Context(), "127.0.0.1:0"

	notReplica := startWrongServer(c, anywhere, security.Feed)
	_, table, _ := harness.Run(t, "status", "--tls", c.TLSDir, "--endpoints", notReplica.address)
	require.Contains(t, table, "must have the role replica")
	lost, err := client.New(client.Config{Endpoints: []string{notReplica.address}, TLS: c.TLS, Timeout: time.Second})
	require.NoError(t, err)
	defer lost.Close()
	_, err = lost.Timestamp(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	notReplica.requireRefused(t)

	notGateway := startWrongServer(c, anywhere, security.Replica)
	_, err = framed.Dial(ctx, framed.Target{Gateway: notGateway.address}, framed.Options{TLS: c.TLS}).Call(wire.OpStatus, nil)
	require.ErrorContains(t, err, "must have the role gateway")

	notFeed := startWrongServer(c, anywhere, security.Store)
	require.ErrorContains(t, probe.Feeds(ctx, []string{notFeed.address}, c.TLS, nil)[0].Err, "must have the role feed")
	notFeed = startWrongServer(c, anywhere, security.Store)
	require.NoError(t, c.Client.RegisterFeedServer(ctx, notFeed.address))
	subscribing, stop := context.WithCancel(ctx)
	go func() { _, _ = c.Client.Subscribe(subscribing, client.SubscribeOptions{}) }()
	notFeed.requireRefused(t)
	stop()

	// The first holds the certificate of store 1, and a gateway may report for any store.
	notStores := []*wrongServer{startWrongServer(c, anywhere, security.Store), startWrongServer(c, anywhere, security.Gateway)}
	for i, s := range notStores {
		c.Registered(client.Store{ID: uint64(2 + i), Address: s.address})
	}
	notPeer := startWrongServer(c, anywhere, security.Subscriber)
	require.NoError(t, c.Client.RegisterFeedServer(ctx, notPeer.address))
	_, err = c.StartFeed()
	require.NoError(t, err)
	for _, s := range append(notStores, notPeer) {
		s.requireRefused(t)
	}
}

func TestReplicasAndGatewaysCheckTheReplicaThatTheyReach(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	c.Client.Close()
	c.Replicas[2].Kill()
	notReplica := startWrongServer(c, c.Replicas[2].Addr, security.Gateway)
	notReplica.requireRefused(t)

	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	notReplica = startWrongServer(c, c.Replicas[0].Addr, security.Gateway)
	_, err := c.StartGateway()
	require.NoError(t, err)
	notReplica.requireRefused(t)
}

// The steps are those of docs/operations.md, with one replica down at a time.
func TestMovingToANewAuthorityShutsAHolderOut(t *testing.T) {
	dir := t.TempDir()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Dir: dir})
	harness.Announce(t, c.Client, harness.RegionOf(1, "", "", 1, 10))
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
				// Without --wait, two of the three would do.
				code, _, _ := harness.Run(t, c.Aimed("status", "--wait=10s")...)
				return code == 0
			}, harness.Patience, 20*time.Millisecond)
			c.Quarry("locate", "a")
		}
	}
	unwanted := c.Holder(security.Reader).Dir
	harness.Succeeds(t, "certs", "reader", folder("first"), "--ca", folder("ca2"))
	trust(unwanted, "ca", "ca2")
	status := []string{"status", "--tls", unwanted, "--endpoints", strings.Join(c.Endpoints(), ",")}

	trust(c.TLSDir, "ca", "ca2")
	eachReplica(func(holder string) { trust(holder, "ca", "ca2") })
	harness.Succeeds(t, "certs", "admin", c.TLSDir, "--hosts=127.0.0.1,localhost", "--ca", folder("ca2"))
	eachReplica(func(holder string) {
		harness.Succeeds(t, "certs", "replica", holder, "--hosts=127.0.0.1,localhost", "--ca", folder("ca2"))
	})
	harness.Succeeds(t, append(status, "--wait", harness.Patience.String())...)

	trust(c.TLSDir, "ca2")
	eachReplica(func(holder string) { trust(holder, "ca2") })
	harness.Fails(t, "--tls", status...)
	config, err := tlsfolder.Load(unwanted)
	require.NoError(t, err)
	for _, replica := range c.Replicas {
		code, _ := harness.Get(t, config, "https://"+replica.HTTPAddr+"/metrics")
		// Go offers no certificate that the server has said it would not trust.
		require.Equal(t, http.StatusForbidden, code)
	}
}
