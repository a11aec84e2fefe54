//go:build known

package cases

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The suite may fail the store for another reason.
func TestSK8_SometimesTheSuiteFailsAStoreThatInheritsNothing(t *testing.T) {
	requireCaught(t, "testdata/inherit-nothing.patch")
}

func TestSK8_Control(t *testing.T) {
	requireCaught(t, "../../planted/raftstore-read-unconfirmed.patch")
}

func requireCaught(t *testing.T, patch string) {
	t.Parallel()
	said, err := exec.CommandContext(t.Context(), "../../planted/run", "--no-baseline", patch).CombinedOutput()
	if strings.Contains(string(said), "DOES NOT APPLY") {
		t.Skipf("%s", said)
	}
	require.NoError(t, err, "%s", said)
}
