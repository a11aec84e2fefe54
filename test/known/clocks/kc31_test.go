//go:build known

// Package cases shows where timestamps go wrong. Each test asserts a promise, and so fails. Its control leaves the trigger out.
package cases

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

func TestKC31_TimestampsTellTheDateOnceTheClockIsSet(t *testing.T) { jumpAndReturn(t, 1000*time.Hour) }
func TestKC31_Control(t *testing.T)                                { jumpAndReturn(t, 0) }

func jumpAndReturn(t *testing.T, jump time.Duration) {
	clock := clockshim.New(t, 1)[0]
	c := start(t, localcluster.Config{Replicas: 1, Binary: harness.Binary, Prepare: func(p *localcluster.Process) error {
		p.AddEnv(clock.Env...)
		return nil
	}})
	agrees := func() bool {
		now, err := c.Client.Timestamp(t.Context())
		return err == nil && now.Time().Sub(clock.Now()).Abs() < time.Hour
	}
	clock.Step(jump)
	require.Eventually(t, agrees, time.Minute, 100*time.Millisecond, "set-up")
	clock.Step(-jump)
	require.Eventually(t, agrees, 30*time.Second, 100*time.Millisecond, "timestamps stay ahead of the clock")
}

func start(t *testing.T, config localcluster.Config) *localcluster.Cluster {
	config.Dir, config.Unpinned = t.TempDir(), true
	c, err := localcluster.Start(context.Background(), config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}
