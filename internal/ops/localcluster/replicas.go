package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/probe"
)

// waitTimeout is long enough for replicas to load tens of millions of regions.
const waitTimeout = 2 * time.Minute

func replicaArgs(p *Process) []string {
	return []string{"meta", "--data", p.DataDir, "--listen", p.ListenAddr, "--http", p.HTTPAddr}
}

func (c *Cluster) startReplicas() error {
	for range c.config.Replicas {
		p, err := c.newProcess(Spec{Role: RoleMeta})
		if err != nil {
			return err
		}
		c.Replicas = append(c.Replicas, p)
	}
	for i, p := range c.Replicas {
		detours, err := c.detours(uint64(i + 1))
		if err != nil {
			return err
		}
		p.args = append(replicaArgs(p), detours...)
		if err := p.Start(); err != nil {
			return err
		}
	}
	for _, p := range c.Replicas {
		if err := p.WaitListening(c.ctx); err != nil {
			return err
		}
	}
	return c.found()
}

// detours returns the flags that make a replica dial its peers through Config.PeerVia.
func (c *Cluster) detours(from uint64) ([]string, error) {
	var flags []string
	for i, peer := range c.Replicas {
		to := uint64(i + 1)
		if c.config.PeerVia == nil || to == from {
			continue
		}
		via, err := c.config.PeerVia(from, to, peer.Addr)
		if err != nil {
			return nil, err
		}
		flags = append(flags, fmt.Sprintf("--peer-via=%d=%s", to, via))
	}
	return flags, nil
}

func (c *Cluster) found() (err error) {
	if c.Client, err = client.New(client.Config{Endpoints: c.Endpoints(), TLS: c.TLS}); err != nil {
		return err
	}
	replicas, err := c.WaitUntil(probe.Replicas.Answered)
	if err != nil {
		return err
	}
	if replicas.Newest().GetClusterId() == 0 {
		if err := Found(c.ctx, client.Config{Endpoints: c.Endpoints(), TLS: c.TLS}); err != nil {
			return fmt.Errorf("founding the cluster: %w", err)
		}
	}
	_, err = c.WaitUntil(probe.Replicas.Healthy)
	return err
}

// Found founds a cluster on the waiting replicas at the config's endpoints. It outlasts a machine that stalls.
func Found(ctx context.Context, config client.Config) error {
	config.Timeout = waitTimeout
	founder, err := client.New(config)
	if err != nil {
		return err
	}
	defer founder.Close()
	_, err = founder.Init(ctx)
	return err
}

// WaitUntil surveys the replicas until they are as wanted, for example probe.Replicas.Healthy.
func (c *Cluster) WaitUntil(wanted func(probe.Replicas) bool) (probe.Replicas, error) {
	ctx, cancel := context.WithTimeoutCause(c.ctx, waitTimeout, errors.New("gave up waiting for the replicas"))
	defer cancel()
	return probe.Until(ctx, c.Client, c.Endpoints(), wanted)
}

// Leader waits until a replica leads, and returns it.
func (c *Cluster) Leader() (*Process, error) {
	var leader probe.Replica
	if _, err := c.WaitUntil(func(replicas probe.Replicas) (found bool) {
		leader, found = replicas.Leader()
		return found
	}); err != nil {
		return nil, err
	}
	for _, p := range c.Processes() {
		if p.Addr == leader.Address {
			return p, nil
		}
	}
	return nil, fmt.Errorf("the leader, at %s, is not one of this cluster's processes", leader.Address)
}
