// Package replicatest runs metadata replicas inside a test's process, on real sockets and disks.
package replicatest

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica"
)

// patience is a client's time limit, long enough for a busy two-core machine.
const patience = time.Minute

// Cluster is a founded cluster, which stops when its test ends.
type Cluster struct {
	tb testing.TB
	// Endpoints[i] is the address of member i+1.
	Endpoints []string
	// Servers[i] is its latest process.
	Servers []*replica.Server
	dirs    []string
	stops   []func()
	// log is what the replicas have logged, and is shown if the test fails.
	log    bytes.Buffer
	logger *slog.Logger
}

// Start founds a cluster of the given number of replicas.
func Start(tb testing.TB, replicas int) *Cluster {
	c := &Cluster{tb: tb, Endpoints: make([]string, replicas), Servers: make([]*replica.Server, replicas), stops: make([]func(), replicas)}
	c.logger = slog.New(slog.NewTextHandler(&c.log, nil))
	for i := range replicas {
		c.Endpoints[i], c.dirs = "127.0.0.1:0", append(c.dirs, tb.TempDir())
		c.Restart(i)
	}
	tb.Cleanup(func() {
		for i := range replicas {
			c.Stop(i)
		}
		if tb.Failed() {
			tb.Log(c.log.String())
		}
	})
	founder := c.Client()
	_, err := founder.Init(tb.Context())
	// All are listening, so a timeout is a stall of the machine. The cause has come over the network, as text.
	for giveUp := time.Now().Add(patience); err != nil && strings.Contains(err.Error(), os.ErrDeadlineExceeded.Error()) && time.Now().Before(giveUp); {
		_, err = founder.Init(tb.Context())
	}
	require.NoError(tb, err)
	return c
}

// Client returns a client that uses only the given replicas, or all of them if none is given.
func (c *Cluster) Client(replicas ...int) *client.Client {
	config := client.Config{Endpoints: c.Endpoints, Timeout: patience, OnlyEndpoints: len(replicas) > 0}
	if config.OnlyEndpoints {
		config.Endpoints = nil
		for _, i := range replicas {
			config.Endpoints = append(config.Endpoints, c.Endpoints[i])
		}
	}
	cl, err := client.New(config)
	require.NoError(c.tb, err)
	c.tb.Cleanup(cl.Close)
	return cl
}

// Leader waits for a replica to lead, and returns its index.
func (c *Cluster) Leader() int {
	cl := c.Client()
	for deadline := time.Now().Add(patience); time.Until(deadline) > 0; {
		_, err := cl.Timestamp(c.tb.Context())
		require.NoError(c.tb, err)
		for i, address := range c.Endpoints {
			if status, err := cl.Status(c.tb.Context(), address); err == nil && status.GetServing() && status.GetLeader() == status.GetId() {
				return i
			}
		}
	}
	require.FailNow(c.tb, "no replica leads")
	return 0
}

// Stop shuts a replica down, if it is running.
func (c *Cluster) Stop(index int) {
	if stop := c.stops[index]; stop != nil {
		c.stops[index] = nil
		stop()
	}
}

// Restart starts a stopped replica, with its disk and address.
func (c *Cluster) Restart(index int) {
	server, err := replica.Open(replica.Config{Dir: c.dirs[index], Listen: c.Endpoints[index], Logger: c.logger.With("member", index+1)})
	require.NoError(c.tb, err)
	c.Endpoints[index], c.Servers[index] = server.Address(), server
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- server.Run(ctx) }()
	c.stops[index] = func() {
		cancel()
		require.NoError(c.tb, <-done)
	}
}
