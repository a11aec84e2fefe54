package test

import (
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (d *demo) listening() bool {
	return slices.ContainsFunc(slices.Concat(d.Endpoints, d.Feeds), func(address string) bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

func (d *demo) sees(t *testing.T, key, value string) {
	watch := command(t, "", "quarry", d.aimed("watch", "--contents", "--prefix", key)...)
	require.Contains(t, follow(t, watch)(key), value)
}

func TestUpServesWritesAndFeedsUntilInterrupted(t *testing.T) {
	d := startUp(t, "quarry", "--secure")
	succeeds(t, d.aimed("put", "greeting", "hello")...)
	d.sees(t, "greeting", "hello")

	require.Zero(t, d.interrupt())
	left, err := os.ReadDir(d.tmp)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestUpKeepsItsData(t *testing.T) {
	dir := t.TempDir()
	first := startUp(t, "quarry", "--keep", dir)
	succeeds(t, first.aimed("put", "greeting", "hello")...)
	require.Zero(t, first.interrupt())

	second := startUp(t, "quarry", "--keep", dir)
	second.sees(t, "greeting", "hello")
}

func TestChildrenDieWithTheirParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux binds a child to its parent")
	}
	d := startUp(t, "quarry")
	require.True(t, d.listening())
	require.NoError(t, d.cmd.Process.Kill())
	require.Eventually(t, func() bool { return !d.listening() }, patience, 10*time.Millisecond)
}
