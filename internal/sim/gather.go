package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

// besideReplicas are the roles of a run's other processes, in the order that they start.
var besideReplicas = []string{localcluster.RoleGateway, localcluster.RoleStoreHost, localcluster.RoleFeed, localcluster.RoleLoad}

// detoursPeers reports whether the replicas must reach each other through proxies.
func (r *run) detoursPeers() bool {
	return r.rigOf(localcluster.RoleMeta).Front || slices.ContainsFunc(r.Workload.Events, func(e workload.Event) bool { return e.Do == workload.Isolate && !e.HitsFeedServer() })
}

// gatherHere starts every process on this machine.
func (r *run) gatherHere() (err error) {
	proxies := map[uint64]map[uint64]*keeper.Proxy{}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	config := localcluster.Config{Dir: r.Dir, Replicas: r.Workload.Cluster.Replicas, TLS: r.Secure, Binary: cmp.Or(r.ServerBinary, self)}
	config.ReplicaCores = r.Workload.Cluster.ReplicaCores
	config.Prepare = func(p *localcluster.Process) error {
		return r.keeperOf(p.Name).Prepare(r.ctx, p, r.rigOf(p.Role), "")
	}
	if r.detoursPeers() {
		config.PeerVia = func(from, to uint64, address string) (string, error) {
			proxy, err := keeper.NewProxy(r.ctx, address)
			if err != nil {
				return "", err
			}
			if proxies[from] == nil {
				proxies[from] = map[uint64]*keeper.Proxy{}
			}
			proxies[from][to] = proxy
			return proxy.Address(), nil
		}
	}
	start := localcluster.New
	if len(r.Endpoints) == 0 {
		r.progressf("Starting %d replicas.", config.Replicas)
		start = localcluster.Start
	}
	if r.crew.cluster, err = start(r.ctx, config); err != nil {
		return err
	}
	cluster := r.crew.cluster
	if len(r.Endpoints) == 0 {
		r.TLS = cluster.TLS
	}
	for i, replica := range cluster.Replicas {
		r.progressf("%s listens at %s, and serves HTTP at %s.", replica.Name, replica.Addr, replica.HTTPAddr)
		k := r.keeperOf(replica.Name)
		k.Proxies = proxies[uint64(i+1)]
		if err := r.keepHere(r.crew.add(replica.Role, replica.Name, replica.Addr), k); err != nil {
			return err
		}
	}
	return r.spawnHere(cluster)
}

// spawnHere starts the other processes beside running replicas.
func (r *run) spawnHere(cluster *localcluster.Cluster) error {
	context.AfterFunc(cluster.Context(), func() { r.fail(context.Cause(cluster.Context())) })
	endpoints := r.Endpoints
	if len(endpoints) == 0 {
		// The cluster gives each process a certificate of its own.
		endpoints, r.TLS, r.TLSDir = cluster.Endpoints(), cluster.TLS, ""
	}
	if err := errors.Join(r.connect(endpoints), r.crew.listen("127.0.0.1:0")); err != nil {
		return err
	}
	wanted, err := r.wanted()
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	for _, role := range besideReplicas {
		for index := range wanted[role] {
			p := r.crew.add(role, fmt.Sprintf("%s-%d", role, index+1), "")
			k := r.keeperOf(p.name)
			detours, err := k.Detour(r.ctx, role, r.storesToCut(p))
			if err != nil {
				return err
			}
			k.Process, err = cluster.Spawn(localcluster.Spec{Role: role, Args: func(child *localcluster.Process) []string {
				if role == localcluster.RoleStoreHost || role == localcluster.RoleLoad {
					child.SetBinary(self)
				}
				place := keeper.Place{Role: role, Coordinator: r.crew.port.Address(), Listen: child.Addr, TLSDir: r.TLSDir}
				return append(place.Args(child, keeper.Launch{Index: index, Endpoints: endpoints, Rig: r.rigOf(role)}), detours...)
			}})
			if err != nil {
				return err
			}
			p.address = k.Process.Addr
			if err := r.keepHere(p, k); err != nil {
				return err
			}
		}
	}
	shareLoad(r.Workload, r.crew.loads)
	return nil
}

// keeperOf returns the keeper of a process on this machine.
func (r *run) keeperOf(name string) *keeper.Keeper {
	if r.keepers[name] == nil {
		r.keepers[name] = new(keeper.Keeper)
	}
	return r.keepers[name]
}

// keepHere gives a process a keeper inside the coordinator, reached as a fleet's would be.
func (r *run) keepHere(p *process, k *keeper.Keeper) error {
	k.TLS = r.TLS
	context.AfterFunc(r.ctx, k.Close)
	near, far := net.Pipe()
	p.keeper = r.newLink(near)
	return worker.ServeConn(far, k)
}

// wanted returns how many processes of each role the run must start. A running cluster's own feed
// servers are used, if it has any.
func (r *run) wanted() (map[string]int, error) {
	w := r.Workload
	wanted := map[string]int{localcluster.RoleGateway: w.Cluster.Gateways, localcluster.RoleStoreHost: w.Cluster.StoreHosts, localcluster.RoleLoad: suitedWorkers(w)}
	if r.LoadWorkers > 0 {
		wanted[localcluster.RoleLoad] = r.LoadWorkers
	}
	if len(w.Subscribers) > 0 || r.hitsFeedServers() {
		wanted[localcluster.RoleFeed] = w.Cluster.FeedServers
	}
	if len(r.Endpoints) == 0 {
		wanted[localcluster.RoleMeta] = w.Cluster.Replicas
		return wanted, nil
	}
	listed, err := r.feedServers(r.ctx)
	if len(listed) > 0 {
		if r.hitsFeedServers() {
			return nil, errors.New(`events: the targets "feed_server" and "capturer" need feed servers that the run starts, but the cluster at --endpoints has its own`)
		}
		delete(wanted, localcluster.RoleFeed)
	}
	return wanted, err
}

// gatherFleet waits for a fleet's keepers, and has each start its process.
func (r *run) gatherFleet() error {
	if len(r.Endpoints) > 0 {
		if err := r.connect(r.Endpoints); err != nil {
			return err
		}
	}
	wanted, err := r.wanted()
	if err != nil {
		return err
	}
	if err := r.crew.listen(r.Listen); err != nil {
		return err
	}
	if err := r.awaitKeepers(wanted); err != nil {
		return err
	}
	shareLoad(r.Workload, r.crew.loads)
	launch := func(p *process) error {
		order := keeper.Launch{
			Index: p.index, Endpoints: r.assignment.Endpoints, Proxied: r.storesToCut(p), ReplicaCores: r.Workload.Cluster.ReplicaCores, Rig: r.rigOf(p.role),
		}
		for _, peer := range r.crew.replicas {
			if r.detoursPeers() && p.role == localcluster.RoleMeta && peer != p {
				order.Proxied[uint64(peer.index+1)] = peer.address
			}
		}
		return p.tell(r.ctx, "Launch", order, nil)
	}
	if len(r.Endpoints) == 0 {
		if err := r.foundFleet(launch); err != nil {
			return err
		}
	}
	return each(slices.Concat(r.crew.gateways, r.crew.feeds, r.crew.workers()), launch)
}

func (r *run) awaitKeepers(wanted map[string]int) error {
	missing := func() string {
		var parts []string
		for _, role := range slices.Concat([]string{localcluster.RoleMeta}, besideReplicas) {
			if n := wanted[role] - len(*r.crew.ofRole(role)); n > 0 {
				parts = append(parts, fmt.Sprintf("%d %s", n, role))
			}
		}
		return strings.Join(parts, ", ")
	}
	r.progressf("Waiting at %s for workers: %s.", r.crew.port.Address(), missing())
	for giveUp := time.After(r.FleetWait); missing() != ""; {
		select {
		case l := <-r.crew.keepers:
			r.takeOn(l, wanted)
		case <-giveUp:
			var came []string
			for _, p := range r.crew.all {
				came = append(came, p.name)
			}
			return fmt.Errorf("after %v these workers are still missing: %s. These came: %s", r.FleetWait, missing(), strings.Join(came, ", "))
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
	go func() {
		for {
			select {
			case l := <-r.crew.keepers:
				r.takeOn(l, nil)
			case <-r.ctx.Done():
				return
			}
		}
	}()
	return nil
}

// takeOn enrols a keeper's process, or sends it home if no more of its role are wanted.
func (r *run) takeOn(l *link, wanted map[string]int) {
	if wanted[l.Role] == 0 || len(*r.crew.ofRole(l.Role)) == wanted[l.Role] {
		r.progressf("No %s is needed from %q.", l.Role, l.Name)
		l.hangUp()
		return
	}
	name := fmt.Sprintf("%s-%d on %s", l.Role, len(*r.crew.ofRole(l.Role))+1, l.Name)
	r.crew.add(l.Role, name, l.Address).keeper = l
}

func (r *run) foundFleet(launch func(*process) error) error {
	var endpoints []string
	for _, replica := range r.crew.replicas {
		endpoints = append(endpoints, replica.address)
	}
	if err := r.connect(endpoints); err != nil {
		return err
	}
	if err := each(r.crew.replicas, launch); err != nil {
		return err
	}
	if _, err := r.waitUntil(probe.Replicas.Answered); err != nil {
		return err
	}
	if err := localcluster.Found(r.ctx, client.Config{Endpoints: endpoints, TLS: r.TLS}); err != nil {
		return fmt.Errorf("founding the cluster: %w", err)
	}
	_, err := r.waitUntil(probe.Replicas.Healthy)
	return err
}
