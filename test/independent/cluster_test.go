package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// replica is one member, with a plain gRPC connection that reaches it and no other.
type replica struct {
	*localcluster.Process
	quarryv1.MapServiceClient
	id     uint64
	admin  quarryv1.ClusterServiceClient
	stores quarryv1.StoreServiceClient
	// address is the one that it has as a member. Where there are gateways, that is a proxy's.
	address string
}

// cluster is the system under test. Only the test's own goroutine may change it.
type cluster struct {
	*localcluster.Cluster
	t       *testing.T
	ctx     context.Context
	rng     *rand.Rand
	network *network
	client  *client.Client
	// gateways is empty where all clients go straight to the replicas.
	gateways []*gateway
	// newest is the Go client that was started last.
	newest atomic.Pointer[client.Client]
	id     uint64
	// lastID is the highest ID given, and mostIDs the highest that has proxies.
	lastID, mostIDs uint64
	// acknowledged counts the writes that clients have seen succeed.
	acknowledged func() int
	minorities   []minority
	settingsPath string

	mu      sync.Mutex
	current []*replica
}

// settings is the file that tells feed servers, gateways and stores, as they start, where the members now are.
type settings struct {
	Endpoints []string `toml:"endpoints"`
}

// minority says that a replica could not reach a majority for the whole of a period.
type minority struct {
	replica     uint64
	from, until time.Duration
}

func startCluster(t *testing.T, replicas, gateways int) *cluster {
	dir := t.TempDir()
	if *keep != "" {
		dir = filepath.Join(*keep, fmt.Sprint(*seed), t.Name())
	}
	local, err := localcluster.New(context.Background(), localcluster.Config{Binary: os.Args[0], Dir: dir, Unpinned: true})
	require.NoError(t, err)
	c := &cluster{
		Cluster: local, t: t, ctx: local.Context(), rng: random(replicas), mostIDs: uint64(replicas + 1 + *rounds*addsPerRound),
		settingsPath: filepath.Join(dir, "settings.toml"),
		network:      newNetwork(), gateways: make([]*gateway, gateways),
	}
	t.Cleanup(func() {
		if err := context.Cause(local.Context()); err != nil {
			t.Errorf("a process crashed: %v", err)
		}
		local.Close()
	})
	for range replicas {
		c.setMembers(append(c.members(), c.spawnReplica()))
	}
	for i := range c.gateways {
		c.gateways[i] = c.spawnGateway(firstGateway + uint64(i))
	}
	c.client = c.newClient()
	_, err = c.client.Init(c.ctx)
	require.NoError(t, err)
	c.id = c.status(c.settle()[0]).GetClusterId()
	require.NotZero(t, c.id)
	return c
}

func (c *cluster) newClient() *client.Client {
	started, err := client.New(client.Config{Endpoints: addressesOf(c.members()), Timeout: patience})
	require.NoError(c.t, err)
	c.t.Cleanup(started.Close)
	c.newest.Store(started)
	return started
}

func addressesOf(replicas []*replica) (addresses []string) {
	for _, r := range replicas {
		addresses = append(addresses, r.address)
	}
	return addresses
}

func (c *cluster) spawnReplica() *replica {
	c.lastID++
	p := c.spawn(localcluster.RoleMeta, func(p *localcluster.Process) []string {
		args := []string{"meta", "--data", p.DataDir, "--listen", p.Addr}
		for to := uint64(1); to <= c.mostIDs; to++ {
			args = append(args, fmt.Sprintf("--peer-via=%d=%s", to, c.network.proxy(c.t, route{c.lastID, to})))
		}
		return args
	})
	c.network.setAddress(c.lastID, p.Addr)
	conn := dial(c.t, p.Addr)
	r := &replica{
		Process: p, MapServiceClient: quarryv1.NewMapServiceClient(conn), id: c.lastID, address: p.Addr,
		admin: quarryv1.NewClusterServiceClient(conn), stores: quarryv1.NewStoreServiceClient(conn),
	}
	if len(c.gateways) > 0 {
		r.address = c.network.front(c.t, r.id, p.Addr)
	}
	return r
}

func (c *cluster) spawn(role string, args func(*localcluster.Process) []string) *localcluster.Process {
	p, err := c.Spawn(localcluster.Spec{Role: role, Args: args})
	require.NoError(c.t, err)
	require.NoError(c.t, p.WaitListening(c.ctx))
	return p
}

// dial redials at once, so that a restarted process is asked in its first moments.
func dial(t *testing.T, address string) *grpc.ClientConn {
	const redial = 10 * time.Millisecond
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(1<<16), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: redial, Multiplier: 1, MaxDelay: redial}, MinConnectTimeout: patience}))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (c *cluster) members() []*replica {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.current)
}

func (c *cluster) setMembers(members []*replica) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current = members
	text, err := toml.Marshal(settings{Endpoints: addressesOf(members)})
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.settingsPath+".new", text, 0o600))
	require.NoError(c.t, os.Rename(c.settingsPath+".new", c.settingsPath))
}

// status is nil for a replica that does not answer.
func (c *cluster) status(r *replica) *quarryv1.StatusResponse {
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	status, _ := r.admin.Status(ctx, &quarryv1.StatusRequest{})
	return status
}

// await fails the test unless something happens.
func (c *cluster) await(what string, happened func() bool) {
	c.t.Helper()
	for deadline := now() + patience; !happened(); {
		if now() < deadline && rest(c.ctx, 10*time.Millisecond) {
			continue
		}
		for _, r := range c.members() {
			c.t.Logf("%s: %v", r.Name, c.status(r))
		}
		for _, p := range c.Processes() {
			c.t.Logf("%s:\n%s", p.Name, p.LogTail())
		}
		c.t.Fatalf("progress: gave up waiting until %s", what)
	}
}

// settle waits until every member serves, and returns the leader and then the rest, shuffled.
func (c *cluster) settle() []*replica {
	c.t.Helper()
	members, leader := c.members(), -1
	c.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	c.await("every replica serves", func() bool {
		leader = -1
		for i, r := range members {
			status := c.status(r)
			if !status.GetServing() {
				return false
			}
			if status.GetLeader() == r.id {
				leader = i
			}
		}
		return leader >= 0
	})
	members[0], members[leader] = members[leader], members[0]
	return members
}

// progress waits until more writes succeed than can have been under way.
func (c *cluster) progress() {
	c.t.Helper()
	const underWay = 40
	before := c.acknowledged()
	c.await("writes are acknowledged", func() bool { return c.acknowledged() > before+underWay })
}

// hold lets a fault last from a moment to several election timeouts.
func (c *cluster) hold() { rest(c.ctx, time.Duration(50+c.rng.IntN(900))*time.Millisecond) }

func (c *cluster) kill(replicas ...*replica) {
	var killing sync.WaitGroup
	for _, r := range replicas {
		killing.Go(r.Kill)
	}
	killing.Wait()
}

func (c *cluster) start(replicas ...*replica) {
	for _, r := range replicas {
		require.NoError(c.t, r.Start())
	}
}

// copyDisks restarts replicas one by one, and keeps a copy of each one's disk.
func (c *cluster) copyDisks(replicas ...*replica) {
	for _, r := range replicas {
		c.kill(r)
		require.NoError(c.t, os.RemoveAll(r.DataDir+".old"))
		require.NoError(c.t, os.CopyFS(r.DataDir+".old", os.DirFS(r.DataDir)))
		c.start(r)
		c.settle()
	}
}

func (c *cluster) wipe(replicas ...*replica) {
	for _, r := range replicas {
		require.NoError(c.t, r.Wipe())
	}
}

// rollBack kills replicas and gives them the disks that copyDisks kept.
func (c *cluster) rollBack(replicas ...*replica) {
	c.wipe(replicas...)
	for _, r := range replicas {
		require.NoError(c.t, os.Rename(r.DataDir+".old", r.DataDir))
	}
}

// isolate cuts a minority off from the rest, until the function it returns is called.
func (c *cluster) isolate(few, others []*replica) (heal func()) {
	c.cutOneWay(few, others)
	c.cutOneWay(others, few)
	from := now()
	return func() {
		for _, r := range few {
			c.minorities = append(c.minorities, minority{r.id, from, now()})
		}
		c.network.heal()
	}
}

func (c *cluster) cutOneWay(senders, receivers []*replica) {
	for _, from := range senders {
		for _, to := range receivers {
			c.network.sever(route{from.id, to.id})
		}
	}
}
