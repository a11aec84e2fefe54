package cores

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBindMovesEveryThread(t *testing.T) {
	all, before := Usable(), threads(os.Getpid())
	defer Bind(os.Getpid(), all)
	Bind(os.Getpid(), all[:1])
	require.Greater(t, len(before), 1)
	for _, thread := range before {
		var set unix.CPUSet
		require.NoError(t, unix.SchedGetaffinity(thread, &set))
		require.True(t, set.Count() == 1 && set.IsSet(all[0]))
	}
}
