package cli

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyATypedStartMovesACheckpoint(t *testing.T) {
	t.Setenv("QUARRY_AFTER", "5m")
	var said strings.Builder
	require.Equal(t, exitUsage, Run(t.Context(), []string{"watch", "--name=audit", "--consume", "--endpoints=127.0.0.1:1"}, &said, &said))
	require.Contains(t, said.String(), "only on the command line")

	t.Setenv("QUARRY_CONSUME", "true")
	Run(t.Context(), []string{"watch", "--name=audit", "--after=1s", "--endpoints=127.0.0.1:1"}, &said, &said)
	require.Contains(t, said.String(), `ignoring the environment variable "QUARRY_CONSUME"`)
}

func TestATypedFlagBeatsAVariableThatCannotBeRead(t *testing.T) {
	_, quarry := unevenStores(t)
	t.Setenv("QUARRY_LIMIT", "0")
	t.Setenv("QUARRY_TIMEOUT", "")
	code, _, stderr := quarry("largest", "--limit=5")
	require.Zero(t, code, stderr)
	code, _, _ = quarry("largest")
	require.Equal(t, exitUsage, code)
}

func TestASizeHasCommasOnlyBetweenThousands(t *testing.T) {
	var size anySize
	require.NoError(t, size.UnmarshalText([]byte("1,024 KiB")))
	require.EqualValues(t, 1<<20, size)
	for _, typed := range []string{"1,5KiB", "0,500GiB", "1,0245MiB"} {
		require.Error(t, size.UnmarshalText([]byte(typed)), typed)
	}
}

func TestCommandsThatRunTogetherLoseNoChange(t *testing.T) {
	c, quarry := unevenStores(t)
	for step := time.Minute; step <= 30*time.Minute; step += time.Minute {
		window, wait := time.Hour+step, 2*time.Hour+step
		var created atomic.Int32
		var running sync.WaitGroup
		running.Go(func() { quarry("subscription", "retention", window.String()) })
		running.Go(func() { quarry("subscription", "retention", "--max-wait", wait.String()) })
		for range 3 {
			running.Go(func() {
				if code, _, _ := quarry("subscription", "create", window.String()); code == 0 {
					created.Add(1)
				}
			})
		}
		running.Wait()
		limits, err := c.RetentionLimits(t.Context())
		require.NoError(t, err)
		require.Equal(t, [2]time.Duration{window, wait}, [2]time.Duration{limits.Window, limits.MaxWait})
		require.EqualValues(t, 1, created.Load())
	}
}

func TestShowingRetentionChangesNothing(t *testing.T) {
	c, quarry := unevenStores(t)
	t.Setenv("QUARRY_MAX_WAIT", "2s")
	code, _, stderr := quarry("subscription", "retention")
	require.Zero(t, code, stderr)
	limits, err := c.RetentionLimits(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Hour, limits.MaxWait)
}
