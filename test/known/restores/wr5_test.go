//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWR5_ARemovedReplicatedStoreDoesNotServeBesideTheOldCluster(t *testing.T) {
	returnBeside(t, "raftstore")
}
func TestWR5_Control(t *testing.T) { returnBeside(t, "node") }

func returnBeside(t *testing.T, program string) {
	t.Parallel()
	s := &site{t: t, program: program, backup: fmt.Sprint(t.TempDir(), "/backup"), dirs: [3]string{1: t.TempDir(), 2: t.TempDir()}}
	s.found(t.TempDir(), 1)
	s.put(1, "first")
	s.quarry("backup", s.backup)
	s.nodes[1].Kill()
	s.start(2)
	require.Eventually(t, func() bool { return s.Client.GiveUpStore(t.Context(), 1) == nil }, 3*patience, time.Second)
	s.quarry("survey", "--give-up-keys")
	s.restore(1)
	printed, err := s.try("survey", "--stores=1")
	if err == nil {
		t.Fatalf("both stores confirm writes to one key, at %d and %d", s.put(1, "one"), s.put(2, "two"))
	}
	require.Contains(t, printed, "it has removed store 1")
}
