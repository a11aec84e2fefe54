//go:build linux || darwin

package budget

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A simulated sleep takes no core, as a round does not while it is descheduled.
func TestAClientIsNotPassedOverForARoundThatWasDescheduled(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		r.cpuTimeOf = cpuTimeOf
		do := func(c *Client, lasts time.Duration) error {
			return c.Do(r.ctx, &Job{Large: true, Outside: 10 * time.Millisecond, Task: lasts}, time.Time{})
		}
		for range 15 {
			other := ClientOf(r.join())
			r.running.Go(func() {
				for r.ctx.Err() == nil {
					_ = do(other, time.Millisecond)
				}
			})
		}
		unlucky := ClientOf(r.join())
		require.NoError(t, do(unlucky, 2*time.Second))
		began := time.Now()
		require.NoError(t, do(unlucky, 0))
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

func TestWorkOnACoreIsCounted(t *testing.T) {
	require.Positive(t, cpuTimeOf(func() {
		for range 100 {
			sha256.Sum256(make([]byte, 1<<20))
		}
	}))
}
