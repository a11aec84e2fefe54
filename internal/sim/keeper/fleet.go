package keeper

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strconv"
	"strings"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/worker"
)

// Place is what a process's own machine decides about it.
type Place struct {
	// Role is one of localcluster's.
	Role        string
	Coordinator string
	// Listen is where the process listens, and others reach it.
	Listen   string
	Insecure bool
	// TLSDir is the folder of its credentials, if it has none in its environment.
	TLSDir string
}

// Launch is what the coordinator decides about a process.
type Launch struct {
	// Index is the process's among those of its role.
	Index     int
	Endpoints []string
	// Proxied has the addresses of those that it may be cut off from, by ID: a replica's peers, or a feed server's stores.
	Proxied map[uint64]string
	// ReplicaCores is how many a replica may use.
	ReplicaCores int
	Rig
}

// Args returns the command line of a process.
func (place *Place) Args(p *localcluster.Process, launch Launch) []string {
	var args []string
	data, endpoints := "--data="+p.DataDir, "--endpoints="+strings.Join(launch.Endpoints, ",")
	switch place.Role {
	case localcluster.RoleMeta:
		args = []string{"meta", data, "--http=" + p.HTTPAddr}
	case localcluster.RoleFeed:
		args = []string{"feed", data, "--http=" + p.HTTPAddr, endpoints}
	case localcluster.RoleGateway:
		args = []string{"gateway", "--http=" + p.HTTPAddr, endpoints}
	default:
		args = []string{"sim", "child", data, "--role=" + place.Role, "--index=" + strconv.Itoa(launch.Index), "--coordinator=" + place.Coordinator}
	}
	listen := place.Listen
	if launch.Front {
		listen = p.ListenAddr
	}
	args = append(args, "--listen="+listen, "--insecure="+strconv.FormatBool(place.Insecure))
	if launch.Front && place.Role != localcluster.RoleMeta {
		args = append(args, "--advertise="+place.Listen)
	}
	if place.TLSDir != "" {
		args = append(args, "--tls="+place.TLSDir)
	}
	return args
}

// Machine is the keeper on one machine of a fleet.
type Machine struct {
	Keeper
	place   Place
	name    string
	cluster *localcluster.Cluster
	rig     Rig
}

// Serve offers the coordinator one process, with its data and log in dir, and looks after it until
// the run is over. It fails if the process crashes.
func Serve(ctx context.Context, place Place, name, dir string, tlsConfig *tls.Config) error {
	m := &Machine{Keeper: Keeper{TLS: tlsConfig}, place: place, name: name}
	if host, _, err := net.SplitHostPort(place.Listen); err == nil && tlsConfig != nil {
		// Profiles are taken on loopback, which the process's certificate does not name.
		m.TLS = tlsConfig.Clone()
		m.TLS.ServerName = host
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cluster, err := localcluster.New(ctx, localcluster.Config{Dir: dir, Binary: self, Unpinned: true, Prepare: func(p *localcluster.Process) error {
		return m.Prepare(m.cluster.Context(), p, m.rig, place.Listen)
	}})
	if err != nil {
		return err
	}
	defer cluster.Close()
	defer m.Close()
	m.cluster = cluster
	return worker.Serve(cluster.Context(), place.Coordinator, tlsConfig, m)
}

// Identify introduces the machine.
func (m *Machine) Identify(_ worker.None, id *worker.Identity) error {
	*id = worker.Identity{Role: m.place.Role, Keeper: true, Name: m.name, Address: m.place.Listen}
	return nil
}

// Launch starts the process.
func (m *Machine) Launch(launch Launch, _ *worker.None) error {
	if m.Process != nil {
		return errors.New("the process has been started already")
	}
	detours, err := m.Detour(m.cluster.Context(), m.place.Role, launch.Proxied)
	if err != nil {
		return err
	}
	m.rig = launch.Rig
	_, err = m.cluster.Spawn(localcluster.Spec{Role: m.place.Role, Cores: launch.ReplicaCores, Args: func(p *localcluster.Process) []string {
		return append(m.place.Args(p, launch), detours...)
	}})
	return err
}
