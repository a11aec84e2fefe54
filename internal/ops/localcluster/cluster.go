// Package localcluster runs a cluster on one machine, as child processes of the running binary on
// loopback ports, and lets its caller kill, freeze, wipe and restart each of them.
//
// The caller must call Close, and should watch Context, which ends when a child crashes. On Linux
// the children also die with their parent, however it ends.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/serving/cores"
	"quarry.example/quarry/tlsfolder"
)

// The roles of processes.
const (
	RoleMeta      = "meta"
	RoleFeed      = "feed"
	RoleGateway   = "gateway"
	RolePlanner   = "planner"
	RoleStoreHost = "store_host"
	RoleLoad      = "load"
)

const (
	// MaxReplicaCores is the most that one replica may use.
	MaxReplicaCores = 8
	// childVariable is set in every child's environment.
	childVariable   = "LOCALCLUSTER_CHILD"
	certificateLife = 365 * 24 * time.Hour
)

// What each kind of process gets: its certificate's role, and the usual ports of the first of its kind.
var kinds = map[string]struct {
	role           security.Role
	port, httpPort int
}{
	RoleMeta:      {security.Replica, 7400, 7480},
	RoleFeed:      {security.Feed, 7500, 7580},
	RoleGateway:   {security.Gateway, 7300, 7380},
	RolePlanner:   {security.Admin, 0, 0},
	RoleStoreHost: {security.Store, 7600, 0},
	RoleLoad:      {security.Admin, 0, 0},
}

// IsChild reports whether this process was started by a Cluster. A test binary can stand in for
// quarry by calling cli.Main from TestMain when it is.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// Config describes a cluster.
type Config struct {
	// Dir takes every process's data and log. If it holds an earlier cluster, that one is restarted.
	Dir string
	// Replicas is the number of metadata replicas. The default is 3.
	Replicas int
	// ReplicaCores is how many each replica may use. The default is MaxReplicaCores.
	ReplicaCores int
	// Binary is the program that processes run at first. It has no default: a test binary that ran itself unawares would never stop multiplying.
	Binary string
	// TLS makes an authority in Dir and gives every process a certificate for its role.
	TLS bool
	// Host is the loopback address to listen on. The default is 127.0.0.1.
	Host string
	// UsualPorts prefers the ports that commands use by default to random ones.
	UsualPorts bool
	// OnStopped, if set, is told of a replica or feed server that someone else killed or stopped,
	// which then does not count as a failure.
	OnStopped func(*Process)
	// Unpinned lets replicas run on any core, as they must where other clusters share the machine.
	Unpinned bool
	// PeerVia, if set, returns the address through which replica from dials replica to, whose own
	// address is given. Replica IDs start at 1.
	PeerVia func(from, to uint64, address string) (string, error)
	// Prepare, if set, is given each process before its first start. It may call HoldDiskCalls, and
	// put a proxy's address in the Addr of a replica or of a process whose arguments use ListenAddr.
	Prepare func(*Process) error
}

// Spec describes a process to Spawn.
type Spec struct {
	// Role is one of the Role constants. The process is named after it, and numbered from 1.
	Role string
	// Cores takes the place of Config.ReplicaCores for this process, if it is a replica.
	Cores int
	// Args returns the arguments, given the process's addresses and folder. Under TLS the
	// process's own folder of credentials is passed in the environment, as the setting "tls".
	Args func(p *Process) []string
}

// Cluster is a set of running processes.
type Cluster struct {
	// Replicas are the founding replicas: Replicas[i] has ID i+1.
	Replicas []*Process
	// TLS holds an administrator's credentials, and TLSDir is their folder. Both are unset without TLS.
	TLS    *tls.Config
	TLSDir string
	// Client is an administrator's client of the replicas. It is nil after New.
	Client *client.Client

	config    Config
	authority *authority.Authority
	ctx       context.Context
	fail      context.CancelCauseFunc

	mu        sync.Mutex
	book      *addressBook
	processes []*Process

	memos struct {
		sync.Mutex
		dir    string
		remove func()
	}
}

// Start runs the replicas, founds the cluster if it is new, and returns once it answers.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := c.startReplicas(); err != nil {
		err = cmp.Or(context.Cause(c.ctx), err)
		c.Close()
		return nil, err
	}
	return c, nil
}

// New returns a cluster with no processes yet, for running some beside replicas that live elsewhere.
func New(ctx context.Context, config Config) (c *Cluster, err error) {
	if config.Binary == "" {
		return nil, errors.New("the cluster was given no program to run")
	}
	config.Replicas, config.Host = cmp.Or(config.Replicas, 3), cmp.Or(config.Host, "127.0.0.1")
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	c = &Cluster{config: config}
	if c.book, err = openAddressBook(filepath.Join(config.Dir, "addresses.json"), config.Host); err != nil {
		return nil, err
	}
	if config.TLS {
		if c.authority, _, err = authority.Open(filepath.Join(config.Dir, "certs", "ca")); err != nil {
			return nil, err
		}
		if c.TLSDir, err = c.Issue("admin", security.Identity{Role: security.Admin}); err != nil {
			return nil, err
		}
		if c.TLS, err = tlsfolder.Load(c.TLSDir); err != nil {
			return nil, err
		}
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	return c, nil
}

// Context ends when Start's does, at Close, or when a process fails by itself. Its cause then names
// the process and quotes its log.
func (c *Cluster) Context() context.Context { return c.ctx }

// Issue writes a TLS folder for id and returns its path. The cluster must use TLS.
func (c *Cluster) Issue(name string, id security.Identity) (string, error) {
	dir := filepath.Join(c.config.Dir, "certs", name)
	return dir, c.authority.Issue(dir, id, []string{c.config.Host, "127.0.0.1", "localhost"}, certificateLife)
}

// Endpoints returns the founding replicas' addresses.
func (c *Cluster) Endpoints() []string {
	endpoints := make([]string, len(c.Replicas))
	for i, replica := range c.Replicas {
		endpoints[i] = replica.Addr
	}
	return endpoints
}

// Processes returns every process, in the order they were made.
func (c *Cluster) Processes() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.processes)
}

// Spawn starts a process. It does not wait for it to listen.
func (c *Cluster) Spawn(spec Spec) (*Process, error) {
	p, err := c.newProcess(spec)
	if err != nil {
		return nil, err
	}
	p.args = spec.Args(p)
	return p, p.Start()
}

// StartFeed starts a feed server and waits until it listens.
func (c *Cluster) StartFeed() (*Process, error) {
	return c.startServer(Spec{Role: RoleFeed, Args: func(p *Process) []string {
		return []string{"feed", "--data", p.DataDir, "--listen", p.Addr, "--http", p.HTTPAddr, "--endpoints", strings.Join(c.Endpoints(), ",")}
	}})
}

// StartGateway starts a gateway and waits until it listens.
func (c *Cluster) StartGateway() (*Process, error) {
	return c.startServer(Spec{Role: RoleGateway, Args: func(p *Process) []string {
		return []string{"gateway", "--listen", p.Addr, "--http", p.HTTPAddr, "--endpoints", strings.Join(c.Endpoints(), ",")}
	}})
}

// StartPlanner starts a planner that keeps running.
func (c *Cluster) StartPlanner() (*Process, error) {
	return c.Spawn(Spec{Role: RolePlanner, Args: func(*Process) []string {
		return []string{"rebalance", "--apply", "--keep-running", "--timeout=10s", "--endpoints", strings.Join(c.Endpoints(), ",")}
	}})
}

// StartSpareReplica starts a replica with an empty disk, which waits to be made a member.
func (c *Cluster) StartSpareReplica() (*Process, error) {
	return c.startServer(Spec{Role: RoleMeta, Args: replicaArgs})
}

func (c *Cluster) startServer(spec Spec) (*Process, error) {
	p, err := c.Spawn(spec)
	if err != nil {
		return nil, err
	}
	return p, p.WaitListening(c.ctx)
}

func (c *Cluster) newProcess(spec Spec) (p *Process, err error) {
	role := spec.Role
	c.mu.Lock()
	defer c.mu.Unlock()
	index := 0
	for _, other := range c.processes {
		if other.Role == role {
			index++
		}
	}
	name := fmt.Sprintf("%s-%d", role, index+1)
	p = &Process{Name: name, Role: role, cluster: c, binary: c.config.Binary, env: childEnv()}
	p.DataDir, p.LogPath = filepath.Join(c.config.Dir, name), filepath.Join(c.config.Dir, name+".log")
	kind := kinds[role]
	if p.Addr, err = c.book.reserve(name, c.usualPort(kind.port, index)); err != nil {
		return nil, err
	}
	p.ListenAddr = p.Addr
	if p.HTTPAddr, err = c.book.reserve(name+" http", c.usualPort(kind.httpPort, index)); err != nil {
		return nil, err
	}
	if c.config.TLS {
		dir, err := c.Issue(name, security.Identity{Role: kind.role, Stores: security.AllStores})
		if err != nil {
			return nil, err
		}
		p.env = append(p.env, "QUARRY_TLS="+dir)
	}
	if role == RoleMeta {
		replicaCores := cmp.Or(spec.Cores, c.config.ReplicaCores, MaxReplicaCores)
		p.env = append(p.env, "GOMAXPROCS="+strconv.Itoa(min(replicaCores, runtime.GOMAXPROCS(0))))
		// Where there are enough, each founding replica has cores that no other replica uses.
		if cpus := cores.Usable(); !c.config.Unpinned && index < c.config.Replicas && len(cpus) >= c.config.Replicas*replicaCores {
			p.cpus = cpus[index*replicaCores:][:replicaCores]
		}
	}
	if c.config.Prepare != nil {
		if err := c.config.Prepare(p); err != nil {
			return nil, err
		}
	}
	c.processes = append(c.processes, p)
	return p, nil
}

func (c *Cluster) usualPort(first, index int) int {
	if !c.config.UsualPorts || first == 0 {
		return 0
	}
	return first + index
}

// childEnv leaves out the parent's settings, which were not meant for its children.
func childEnv() []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "QUARRY_") })
	return append(env, childVariable+"=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0")
}

// Close kills every process, which costs nothing that was acknowledged. It leaves Dir as it is.
func (c *Cluster) Close() {
	c.fail(nil)
	if c.Client != nil {
		c.Client.Close()
	}
	var wg sync.WaitGroup
	for _, p := range c.Processes() {
		wg.Go(p.Kill)
	}
	wg.Wait()
	c.removeMemos()
	c.book.close()
}
