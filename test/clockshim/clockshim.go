// Package clockshim gives a process that a test starts a wall clock of its own. Its monotonic clock is left alone, so a
// step forward is also what it would see after its machine was suspended. The program must be linked dynamically.
package clockshim

import (
	"embed"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

//go:embed c
var source embed.FS

// Clock starts at the machine's time.
type Clock struct {
	// Env gives the clock to a process.
	Env     []string
	seconds *atomic.Int64
}

// New returns some clocks, or skips the test where there can be none.
func New(t *testing.T, count int) (clocks []Clock) {
	if _, err := exec.LookPath("gcc"); err != nil || runtime.GOOS != "linux" || runtime.GOARCH != "amd64" || os.Getenv("CGO_ENABLED") == "0" {
		t.Skip("a clock of a process's own needs Linux on amd64, gcc and cgo")
	}
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, source))
	for _, args := range [][]string{
		{"-o", "preload.so", "c/preload.c"},
		{"-o", "vdso.so", "c/vdso.c", "-nostdlib", "-fno-stack-protector", "-Wl,-N,--version-script=c/vdso.map,--hash-style=both"},
	} {
		build := exec.CommandContext(t.Context(), "gcc", append(args, "-O2", "-shared", "-fPIC")...)
		build.Dir = dir
		printed, err := build.CombinedOutput()
		require.NoError(t, err, "%s", printed)
	}
	for range count {
		file, err := os.CreateTemp(dir, "offset")
		require.NoError(t, err)
		require.NoError(t, file.Truncate(8))
		shared, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		t.Cleanup(func() { require.NoError(t, syscall.Munmap(shared)) })
		clocks = append(clocks, Clock{
			Env:     []string{"LD_PRELOAD=" + filepath.Join(dir, "preload.so"), "CLOCK_VDSO=" + filepath.Join(dir, "vdso.so"), "CLOCK_OFFSET=" + file.Name()},
			seconds: (*atomic.Int64)(unsafe.Pointer(&shared[0])),
		})
	}
	return clocks
}

// Step moves the clock by whole seconds.
func (c Clock) Step(by time.Duration) { c.seconds.Add(int64(by / time.Second)) }

// Now returns what the clock shows.
func (c Clock) Now() time.Time {
	return time.Now().Round(0).Add(time.Duration(c.seconds.Load()) * time.Second)
}
