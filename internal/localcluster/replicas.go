package localcluster

import (
	"fmt"
	"os/exec"
)

func replicaArgs(p *Process) []string {
	return []string{"meta", "--data", p.DataDir, "--listen", p.Addr, "--http", p.HTTPAddr}
}

func (c *Cluster) startReplicas() error {
	for range c.config.Replicas {
		p, err := c.newProcess(RoleMeta)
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

func (c *Cluster) found() error {
	cmd := exec.CommandContext(c.ctx, c.config.Binary, append([]string{"init", "--tls=" + c.TLSDir}, c.Endpoints()...)...)
	cmd.Env = childEnv()
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("founding the cluster: %w: %s", err, output)
	}
	return nil
}
