package cores

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAwaitingTurnsChangesNoShareOfTheTime(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	before, err := unix.SchedGetAttr(child.Process.Pid, 0)
	require.NoError(t, err)
	AwaitTurns(child.Process.Pid)
	after, err := unix.SchedGetAttr(child.Process.Pid, 0)
	require.NoError(t, err)
	if before.Policy == unix.SCHED_NORMAL {
		before.Policy = unix.SCHED_BATCH
	}
	require.Equal(t, [2]any{before.Policy, before.Nice}, [2]any{after.Policy, after.Nice})
}
