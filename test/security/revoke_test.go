package security

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/tlsfolder"
)

// issue makes a certificate as a user does. It has no hosts, so its clients tell this process of no revocation.
func issue(t *testing.T, c *harness.Rig, role, name string) (dir string, config *tls.Config) {
	dir = filepath.Join(t.TempDir(), name)
	harness.Succeeds(t, "certs", role, dir, "--ca", filepath.Join(filepath.Dir(c.TLSDir), "ca"))
	config, err := tlsfolder.Load(dir)
	require.NoError(t, err)
	return dir, config
}

// A door is one way into a server. It returns a function that uses the same connection again, or nil if it was turned away.
type door func(config *tls.Config) (again func() error, err error)

func framedDoor(t *testing.T, target framed.Target) door {
	return func(config *tls.Config) (func() error, error) {
		conn := framed.Dial(t.Context(), target, framed.Options{TLS: config})
		again := func() error { return harness.ErrorOf(conn.CallWithin(t.Context(), wire.OpStatus, nil)) }
		return again, again()
	}
}

// webDoor keeps its connection, where a client of package http would make another.
func webDoor(t *testing.T, address, path string) door {
	return func(config *tls.Config) (func() error, error) {
		conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", address)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { _ = conn.Close() })
		reader := bufio.NewReader(conn)
		again := func() error {
			fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, address)
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if response.StatusCode == http.StatusForbidden {
				return refusal.Denied.Because("%s", body)
			}
			return err
		}
		return again, again()
	}
}

// streamDoor is a gRPC stream that never ends by itself.
func streamDoor(t *testing.T, address string, role security.Role) door {
	return func(config *tls.Config) (func() error, error) {
		conn, err := dial.GRPC(address, config, role)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		var again func() error
		if role == security.Feed {
			stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(t.Context(), new(quarryv1.SubscribeRequest))
			if again = func() error { return harness.ErrorOf(stream.Recv()) }; err != nil {
				return nil, err
			}
		} else {
			stream, err := quarryv1.NewMapServiceClient(conn).Watch(t.Context(), new(quarryv1.WatchRequest))
			if again = func() error { return harness.ErrorOf(stream.Recv()) }; err != nil {
				return nil, err
			}
		}
		return again, again()
	}
}

// captureDoor follows a store's changes, as a feed server does.
func captureDoor(t *testing.T, cluster uint64, store client.Store) door {
	return func(config *tls.Config) (func() error, error) {
		conn, err := dial.Framed(t.Context(), store.Address, config, security.StoreID(store.ID), storefeed.Protocol)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { _ = conn.Close() })
		hello := wire.AppendFrame(nil, 0, storewire.OpHello, wire.AppendUints(nil, cluster, store.ID))
		_, _ = conn.Write(wire.AppendFrame(hello, 0, storewire.OpFollow, wire.AppendUints(nil, 0, 0)))
		reader := wire.NewFrameReader(conn)
		again := func() error {
			frame, err := reader.One()
			return cmp.Or(err, frame.Err())
		}
		return again, again()
	}
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(harness.Patience); !happened(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), what)
	}
}

func (d door) awaitEntry(t *testing.T, name string, config *tls.Config) (again func() error) {
	t.Helper()
	await(t, name+" lets the holder in", func() bool {
		var err error
		again, err = d(config)
		return err == nil
	})
	return again
}

// awaitDenial fails if the holder gets in even once, unless that may be while the news is on its way.
func (d door) awaitDenial(t *testing.T, name string, config *tls.Config, atOnce bool) {
	t.Helper()
	await(t, name+" says why it turns the holder away", func() bool {
		_, err := d(config)
		require.False(t, atOnce && err == nil, "%s let a revoked holder in", name)
		return err != nil && refusal.From(err).Reason == refusal.Denied && strings.Contains(err.Error(), "revoked")
	})
}

func TestARevokedHolderIsShutOutOfEveryServer(t *testing.T) {
	t.Parallel()
	binary, c := harness.BuildExample(t, "node"), harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	gateway := c.AddGateway()
	feed, err := c.StartFeed()
	require.NoError(t, err)
	storeDir, err := c.Issue("node", security.Identity{Role: security.Store, Stores: security.Stores{First: 1, Last: 1}})
	require.NoError(t, err)
	node := harness.StartProgram(t, binary, "-id=1", "-first", "-data", t.TempDir(), "-tls", storeDir, "-endpoints", strings.Join(c.Endpoints(), ","))
	var store, restarted client.Store
	c.AwaitStore(1, func(s client.Store) bool { store = s; return s.TakesOrders })

	cluster := c.Client.ClusterID()
	doors := map[string]door{
		"gateway":      framedDoor(t, framed.Target{Address: c.Replicas[0].Addr, Gateway: gateway.Addr, ClusterID: cluster, ID: 1}),
		"gateway HTTP": webDoor(t, gateway.HTTPAddr, "/metrics"),
		"feed":         streamDoor(t, feed.Addr, security.Feed),
		"feed HTTP":    webDoor(t, feed.HTTPAddr, "/metrics"),
		"store":        captureDoor(t, cluster, store),
		"store HTTP":   webDoor(t, store.Labels["http"], "/keys/x"),
		"watch":        streamDoor(t, c.Replicas[1].Addr, security.Replica),
	}
	for _, p := range c.Replicas {
		doors[p.Name], doors[p.Name+" dashboard"] = framedDoor(t, framed.Target{Address: p.Addr}), webDoor(t, p.HTTPAddr, "/")
	}
	leakedDir, leaked := issue(t, c, "admin", "ops")
	_, other := issue(t, c, "admin", "ops2")
	open := map[string]func() error{}
	for name, d := range doors {
		open[name] = d.awaitEntry(t, name, leaked)
	}
	bystander := doors[c.Replicas[0].Name].awaitEntry(t, "a replica", other)

	require.Contains(t, c.Quarry("certs", "revoke", leakedDir), "named ops that")
	_, later := issue(t, c, "admin", "ops")
	for name, d := range doors {
		await(t, name+" closes the open connection", func() bool { return open[name]() != nil })
		d.awaitDenial(t, name, leaked, false)
		d.awaitEntry(t, name, later)
	}
	require.NoError(t, bystander())
	harness.Fails(t, `has been revoked: have a new one issued for "ops"`, "stores", "--tls", leakedDir, "--endpoints", c.Endpoints()[0], "--timeout", harness.Patience.String())

	// A server that starts later has the list before it passes anything on.
	for name, p := range map[string]*localcluster.Process{"gateway": gateway, "feed": feed} {
		p.Kill()
		require.NoError(t, p.Start())
		doors[name].awaitDenial(t, name, leaked, true)
	}
	node.Kill()
	require.NoError(t, node.Start())
	c.AwaitStore(1, func(s client.Store) bool {
		restarted = s
		return s.Address != store.Address || s.Labels["http"] != store.Labels["http"]
	})
	captureDoor(t, cluster, restarted).awaitDenial(t, "the restarted store", leaked, true)
}

func TestRevocationsSurviveARestartAndARestore(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1, Dir: dir})
	_, leaked := issue(t, c, "reader", "acme")
	c.Typed("certs revoke acme")
	_, later := issue(t, c, "reader", "acme")
	check := func(c *harness.Rig) {
		require.Regexp(t, `acme +\d{4}-`, c.Typed("certs revoked"))
		d := framedDoor(t, framed.Target{Address: c.Replicas[0].Addr})
		d.awaitDenial(t, "the replica", leaked, false)
		d.awaitEntry(t, "the replica", later)
	}
	c.Quarry("backup", backup)
	c.Replicas[0].Kill()
	require.NoError(t, c.Replicas[0].Start())
	check(c)
	c.Replicas[0].Kill()

	next := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(next, "certs", "ca"), os.DirFS(filepath.Join(dir, "certs", "ca"))))
	harness.Succeeds(t, "restore", backup, "--yes", "--data", harness.FirstReplica(next))
	check(harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1, Dir: next}))
}

func TestNoSlipRevokesTheCallerOrAMember(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	certs := filepath.Dir(c.TLSDir)
	c.Refuses("the certificate that you are using", "certs", "revoke", "admin")
	c.Refuses("the certificate that you are using", "certs", "revoke", filepath.Join(c.TLSDir, "tls.crt"))
	c.Refuses("give the name alone", "certs", "revoke", "elsewhere/acme")
	c.Refuses("such as 'acme'", "certs", "revoke", "elsewhere/acme/tls.crt")
	c.Refuses(`is named "admin", not "acme"`, "certs", "revoke", "acme", "--keep", c.TLSDir)
	leader := c.AwaitLeader()
	require.Contains(t, c.Typed("certs revoke mispelt"), "check the spelling")
	issued, _ := issue(t, c, "reader", "acme")
	require.NoError(t, os.Rename(issued, filepath.Join(certs, "renamed")))
	c.Refuses(`is named "acme", and still works`, "certs", "revoke", "renamed")

	// The administrator's and a member's are replaced while they are in use.
	earlier := map[string]*tls.Config{}
	for name, role := range map[string]string{"admin": "admin", leader.Name: "replica"} {
		dir := filepath.Join(certs, name)
		var err error
		earlier[name], err = tlsfolder.Load(dir)
		require.NoError(t, err)
		harness.Succeeds(t, "certs", role, dir, "--ca", filepath.Join(certs, "ca"), "--hosts", "127.0.0.1,localhost")
		require.Contains(t, c.Quarry("certs", "revoke", name, "--keep", dir), "ago, still works")
	}
	for name, config := range earlier {
		framedDoor(t, framed.Target{Address: leader.Addr}).awaitDenial(t, name, config, false)
	}
	c.Quarry("status", "--wait", harness.Patience.String())
}

func TestARunningMemberCannotBeRevoked(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	c.Refuses("would shut out member 1", "certs", "revoke", c.Replicas[0].Name)
	harness.StartCluster(t, localcluster.Config{Replicas: 1}).Refuses("without TLS", "certs", "revoke", "acme")
}

func TestARevokedAdministratorCannotVouchAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	_, leaked := issue(t, c, "admin", "ops")
	c.Typed("certs revoke ops")
	for _, p := range c.Replicas {
		p.Kill()
	}
	// Two of three cannot serve without an administrator's word for each, and one of any two has the revocation.
	holder, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: leaked, Timeout: harness.Patience})
	require.NoError(t, err)
	defer holder.Close()
	denied := false
	for _, p := range c.Replicas[:2] {
		require.NoError(t, p.Start())
		await(t, p.Name+" answers", func() bool {
			_, err := holder.Vouch(t.Context(), p.Addr)
			denied = denied || errors.Is(err, client.ErrDenied)
			return !errors.Is(err, client.ErrUnavailable)
		})
	}
	require.True(t, denied)
}

func TestAReplicaWithAnOldFolderLearnsOfRevocationsWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	_, leaked := issue(t, c, "admin", "ops")
	old, witness, dead := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	old.Kill()
	c.Typed("certs revoke ops")
	webDoor(t, witness.HTTPAddr, "/metrics").awaitDenial(t, witness.Name, leaked, false)
	dead.Kill()
	require.NoError(t, old.Start())
	webDoor(t, old.HTTPAddr, "/metrics").awaitDenial(t, old.Name, leaked, false)
	holder, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: leaked, Timeout: harness.Patience})
	require.NoError(t, err)
	defer holder.Close()
	require.ErrorIs(t, harness.ErrorOf(holder.Vouch(t.Context(), old.Addr)), client.ErrDenied)
}

func TestARevokedHolderIsToldSoWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	_, leaked := issue(t, c, "reader", "acme")
	down := c.Replicas[2]
	down.Stop()
	c.Typed("certs revoke acme")
	c.Typed("certs revoke " + down.Name)
	holder, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: leaked, Timeout: harness.Patience})
	require.NoError(t, err)
	defer holder.Close()
	await(t, "the client gives up", func() bool { return errors.Is(harness.ErrorOf(holder.Stores(t.Context())), client.ErrDenied) })

	require.NoError(t, down.Start())
	awaitLines(t, down, "this certificate has been revoked")
}
