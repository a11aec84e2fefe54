package port

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheTableOfDescriptorsIsGrownBeforehand(t *testing.T) {
	ReserveDescriptors()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	size, err := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.GreaterOrEqual(t, size, min(limit.Cur, 1<<16))
}
