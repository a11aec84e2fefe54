package commands

import (
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func listening(d *harness.Demo) bool {
	return slices.ContainsFunc(slices.Concat(d.Endpoints, d.Feeds), func(address string) bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

func sees(d *harness.Demo, t *testing.T, key, value string) {
	watch := harness.Command(t, "", "quarry", aimed(d, "watch", "--contents", "--prefix", key)...)
	require.Contains(t, harness.Follow(t, watch)(key), value)
}

func TestUpServesWritesAndFeedsUntilInterrupted(t *testing.T) {
	d := harness.StartUp(t, "quarry", "--secure")
	harness.Succeeds(t, aimed(d, "put", "greeting", "hello")...)
	sees(d, t, "greeting", "hello")

	require.Zero(t, d.Interrupt())
	left, err := os.ReadDir(d.Tmp)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestUpKeepsItsData(t *testing.T) {
	dir := t.TempDir()
	first := harness.StartUp(t, "quarry", "--keep", dir)
	harness.Succeeds(t, aimed(first, "put", "greeting", "hello")...)
	require.Zero(t, first.Interrupt())

	second := harness.StartUp(t, "quarry", "--keep", dir)
	sees(second, t, "greeting", "hello")
}

func TestChildrenDieWithTheirParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux binds a child to its parent")
	}
	d := harness.StartUp(t, "quarry")
	require.True(t, listening(d))
	require.NoError(t, d.Cmd.Process.Kill())
	require.Eventually(t, func() bool { return !listening(d) }, harness.Patience, 10*time.Millisecond)
}
