package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only MemberFileQueue waits here, so a write that succeeds would have frozen a real replica.
func TestNeitherAStartNorAnAdditionWaitsForAHungMemberFile(t *testing.T) {
	t.Parallel()
	scenario(t, 1, func(t *testing.T, w *world) {
		r, added := w.replicas[0], w.addReplica()
		w.stopCleanly(r)
		r.memberFile.hangsUntil = w.now + time.Hour
		before := &r.memberFile.data[0]
		r.start()
		w.converge(r)
		w.converge(r, w.admit(added, true))
		require.ErrorContains(t, r.status().MemberFileTrouble, "hangs")
		require.Same(t, before, &r.memberFile.data[0])
	})
}
