package test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// command prepares a program that finds this test binary on its PATH as quarry. It runs in a
// process group of its own, which is killed at the end of the test, or after several waits' worth of patience.
// That is no limit for the go command, which may compile everything afresh, or for "quarry up", which serves a whole test.
func command(t *testing.T, dir, program string, args ...string) *exec.Cmd {
	t.Helper()
	self, err := os.Executable()
	require.NoError(t, err)
	bin := t.TempDir()
	require.NoError(t, os.Symlink(self, filepath.Join(bin, "quarry")))
	if program == "quarry" {
		program = filepath.Join(bin, program)
	}
	ctx, cancel := context.WithCancel(context.Background())
	if program != "go" && slices.Index(args, "up") != 0 {
		time.AfterFunc(3*patience, cancel)
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = append(os.Environ(), "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	t.Cleanup(func() {
		cancel()
		if cmd.Process != nil && cmd.ProcessState == nil {
			_ = cmd.Wait()
		}
	})
	return cmd
}

// killLater bounds one wait for a command that has started.
func killLater(cmd *exec.Cmd) *time.Timer {
	return time.AfterFunc(patience, func() { _ = cmd.Cancel() })
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	printed, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s:\n%s", cmd, printed)
	return string(printed)
}

// follow starts a program, and returns a function that reads its output up to a line with some text.
func follow(t *testing.T, cmd *exec.Cmd) (until func(text string) (line string)) {
	t.Helper()
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Start())
	lines := bufio.NewScanner(stdout)
	return func(text string) string {
		t.Helper()
		defer killLater(cmd).Stop()
		var skipped []string
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return lines.Text()
			}
			skipped = append(skipped, lines.Text())
		}
		t.Fatalf("%s ended without printing %q:\n%s", cmd, text, strings.Join(skipped[max(0, len(skipped)-60):], "\n"))
		return ""
	}
}

// ownLoopback returns an address whose usual ports no other test or cluster uses. Only Linux has more than one.
func ownLoopback() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}

// demo is a running "quarry up".
type demo struct {
	Endpoints, Feeds []string
	Dashboard, TLS   string

	cmd   *exec.Cmd
	tmp   string
	until func(string) string
}

func startUp(t *testing.T, program string, flags ...string) *demo {
	t.Helper()
	d := &demo{tmp: t.TempDir()}
	d.cmd = command(t, d.tmp, program, append([]string{"up", "--json", "--host", ownLoopback()}, flags...)...)
	// The demo sizes its load to the cores it may use, and other tests are running too.
	d.cmd.Env = append(d.cmd.Env, "TMPDIR="+d.tmp, "GOMAXPROCS=2")
	d.until = follow(t, d.cmd)
	require.NoError(t, json.Unmarshal([]byte(d.until(`"endpoints"`)), d))
	t.Cleanup(func() { d.interrupt() })
	return d
}

// interrupt presses Ctrl-C, and returns the exit code.
func (d *demo) interrupt() int {
	if d.cmd.ProcessState == nil {
		defer killLater(d.cmd).Stop()
		_ = d.cmd.Process.Signal(os.Interrupt)
		_ = d.cmd.Wait()
	}
	return d.cmd.ProcessState.ExitCode()
}

func (d *demo) aimed(args ...string) []string {
	return append(args, "--tls="+d.TLS, "--endpoints="+strings.Join(d.Endpoints, ","))
}
