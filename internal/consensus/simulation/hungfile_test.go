package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

// Only MemberFileQueue waits here, so a write that succeeds would have frozen a real replica.
func TestNeitherAStartNorAnAdditionWaitsForAHungMemberFile(t *testing.T) {
	scenario(t, 1, func(t *testing.T, w *world) {
		r, added := w.replicas[0], w.addReplica()
		w.stopCleanly(r)
		r.memberFile.hangsUntil = w.now + time.Hour
		before := &r.memberFile.data[0]
		r.start()
		w.converge(r)
		require.ErrorContains(t, r.request(func(c *core.Core, done func(error)) {
			c.AddMember(added.address, false, func(_ uint64, err error) { done(err) })
		}), "hangs")
		w.converge(r)
		require.Same(t, before, &r.memberFile.data[0])
	})
}
