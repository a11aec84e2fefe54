package raftsim

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestABackupThatFindsNoRoomStopsNoReplica(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.run(time.Second)
		for _, r := range w.replicas {
			r.disk.FailAfter(1, syscall.ENOSPC)
			err := r.request(func(c *core.Core, done func(error)) { c.Pin(func(_ string, err error) { done(err) }) })
			require.ErrorContains(t, err, "no room")
			r.disk.FailAfter(0, nil)
			r.takeSnapshot()
		}
		w.converge(w.replicas...)
	})
}
