package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// Key is a key typed as text or hex. It is written the same way in JSON.
type Key []byte

// Decode reads the argument's own bytes, which kong would first force into UTF-8.
func (k *Key) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("key")
	if err != nil {
		return err
	}
	if *k, err = keytext.Parse(token.String()); err != nil {
		return err
	}
	return region.ValidateKey(*k)
}

// MarshalText writes the key as it would be typed.
func (k Key) MarshalText() ([]byte, error) { return []byte(keytext.Format(k)), nil }

// usualEndpoints are where "quarry up" puts its replicas if the ports are free.
const usualEndpoints = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"

// endpointFlags are for commands that talk to a running cluster.
type endpointFlags struct {
	Endpoints endpointList `placeholder:"HOST:PORT" default:"${usual_endpoints}" help:"Addresses of one or more replicas. Default: those of \"quarry up\"."`
}

type endpointList []string

// Validate refuses an address that can never be dialled.
func (endpoints endpointList) Validate() error {
	for _, endpoint := range endpoints {
		if err := hostport.Check(strings.TrimSpace(endpoint)); err != nil {
			return err
		}
	}
	return nil
}

// clusterFlags are for those that do so as its clients.
type clusterFlags struct {
	endpointFlags
	Timeout time.Duration `default:"10s" positive:"" help:"How long to keep trying each call. Unless it is given, endpoints that all refuse connections fail at once."`
	// only, unless 0, is the one cluster that the command may talk to.
	only uint64
	// partOfCluster is for a server whose reads others wait for.
	partOfCluster bool
}

// connect returns a client, which the caller must close.
func (f *clusterFlags) connect(env *Env) (*client.Client, error) {
	if !env.patient {
		if err := checkListening(trimmed(f.Endpoints)); err != nil {
			return nil, err
		}
	}
	return connect(env, client.Config{Endpoints: f.Endpoints, Timeout: f.Timeout, ClusterID: f.only, PartOfCluster: f.partOfCluster})
}

func connect(env *Env, config client.Config) (*client.Client, error) {
	config.Endpoints, config.TLS = trimmed(config.Endpoints), env.TLS
	return client.New(config)
}

// trimmed removes, in place, the spaces that people type after commas.
func trimmed(endpoints []string) []string {
	for i, endpoint := range endpoints {
		endpoints[i] = strings.TrimSpace(endpoint)
	}
	return endpoints
}

// withClient runs work with a client that lasts as long as it does.
func (f *clusterFlags) withClient(env *Env, work func(*client.Client) error) error {
	c, err := f.connect(env)
	if err != nil {
		return err
	}
	defer c.Close()
	return work(c)
}

// listenFlags are for commands that listen.
type listenFlags struct {
	Insecure bool `help:"Allow listening beyond loopback without TLS. Anyone who can reach the port can then do anything."`
}

// check refuses an address that would be open to the network. An empty one is not listened on.
func (f *listenFlags) check(env *Env, address string) error {
	if address == "" {
		return nil
	}
	return security.CheckListen(address, env.TLS != nil, f.Insecure)
}

// checkHTTP is check for --http. It also refuses a port whose certificate no caller would accept.
func (f *listenFlags) checkHTTP(env *Env, address string) error {
	if address == "" {
		return nil
	}
	if err := cmp.Or(f.check(env, address), security.CheckCanListen(env.TLS)); err != nil {
		return fmt.Errorf("--http: %w", err)
	}
	return nil
}

// checkServer refuses the addresses or credentials of a server that always listens, and may serve HTTP.
func (f *listenFlags) checkServer(env *Env, role security.Role, listen, http string) error {
	if err := security.CheckListen(listen, env.TLS != nil, f.Insecure); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return cmp.Or(security.CheckOwnRole(env.TLS, role), f.checkHTTP(env, http))
}

// limited reports whether --tls is limited to some keys.
func (env *Env) limited() bool { return security.OwnLimits(env.TLS) != nil }
