package harness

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
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// sharedDir has what Shared has made, and sharedFiles has the function that makes each once.
var (
	sharedDir   string
	sharedFiles sync.Map
)

// Shared returns the path of a file or folder that all of a package's tests share. The first to ask runs the command that makes it.
func Shared(t *testing.T, name string, command func(path string) *exec.Cmd) (path string) {
	require.NotEmpty(t, sharedDir, "the package's TestMain must call Main")
	path = filepath.Join(sharedDir, name)
	run, _ := sharedFiles.LoadOrStore(name, sync.OnceValues(func() ([]byte, error) { return command(path).CombinedOutput() }))
	printed, err := run.(func() ([]byte, error))()
	require.NoError(t, err, "%s", printed)
	return path
}

// BuildExample returns a program of examples/.
func BuildExample(t *testing.T, name string) (binary string) {
	return Shared(t, name, func(binary string) *exec.Cmd {
		return exec.Command("go", "build", "-o", binary, "quarry.example/quarry/server/examples/"+name)
	})
}

// Program is a process that a test kills and pauses.
type Program struct {
	t    *testing.T
	Line []string
	Cmd  *exec.Cmd
}

func StartProgram(t *testing.T, line ...string) *Program {
	p := &Program{t: t, Line: line}
	require.NoError(t, p.Start())
	return p
}

func (p *Program) Start() error {
	// It runs for as long as the test, which may outlast patience.
	prepared := Command(p.t, "", p.Line[0])
	cmd := exec.CommandContext(p.t.Context(), prepared.Path, p.Line[1:]...)
	p.Cmd, cmd.Env, cmd.Stderr = cmd, prepared.Env, p.t.Output()
	p.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd.Start()
}

func (p *Program) Kill() {
	require.NoError(p.t, p.Cmd.Process.Kill())
	require.ErrorContains(p.t, p.Cmd.Wait(), "killed", "%s had failed by itself", p.Line)
}

func (p *Program) Pause() { require.NoError(p.t, p.Cmd.Process.Signal(syscall.SIGSTOP)) }

func (p *Program) Resume() { require.NoError(p.t, p.Cmd.Process.Signal(syscall.SIGCONT)) }

// CopyThrough applies a feed to a copy until it has passed a timestamp, and returns each change's timestamp.
func CopyThrough(feed *client.Subscription, copied map[string]region.Change, last region.Timestamp) (seen map[string]bool, err error) {
	seen = map[string]bool{}
	for batch := (client.Batch{}); err == nil && batch.Resolved < last; {
		batch, err = feed.Next()
		for _, change := range batch.Changes {
			if seen[fmt.Sprintln(uint64(change.Timestamp))] = true; change.Timestamp > copied[string(change.Key)].Timestamp {
				change.Value = slices.Clone(change.Value)
				copied[string(change.Key)] = change
			}
		}
	}
	return seen, err
}

// Command prepares a program that finds this test binary on its PATH as quarry. It runs in a
// process group of its own, which is killed at the end of the test, or after several waits' worth of patience.
// That is no limit for the go command, which may compile everything afresh, or for "quarry up", which serves a whole test.
func Command(t *testing.T, dir, program string, args ...string) *exec.Cmd {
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
		time.AfterFunc(3*Patience, cancel)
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

// KillLater bounds one wait for a command that has started.
func KillLater(cmd *exec.Cmd) *time.Timer {
	return time.AfterFunc(Patience, func() { _ = cmd.Cancel() })
}

func Output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	printed, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s:\n%s", cmd, printed)
	return string(printed)
}

// Follow starts a program, and returns a function that reads its output up to a line with some text.
func Follow(t *testing.T, cmd *exec.Cmd) (until func(text string) (line string)) {
	t.Helper()
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Start())
	lines := bufio.NewScanner(stdout)
	return func(text string) string {
		t.Helper()
		defer KillLater(cmd).Stop()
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

// OwnLoopback returns an address whose usual ports no other test or cluster uses. Only Linux has more than one.
func OwnLoopback() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}

// Demo is a running "quarry up".
type Demo struct {
	Endpoints, Feeds []string
	Dashboard, TLS   string

	Cmd   *exec.Cmd
	Tmp   string
	Until func(string) string
}

func StartUp(t *testing.T, program string, flags ...string) *Demo {
	t.Helper()
	d := &Demo{Tmp: t.TempDir()}
	d.Cmd = Command(t, d.Tmp, program, append([]string{"up", "--json", "--host", OwnLoopback()}, flags...)...)
	// The demo sizes its load to the cores it may use, and other tests are running too.
	d.Cmd.Env = append(d.Cmd.Env, "TMPDIR="+d.Tmp, "GOMAXPROCS=2")
	d.Until = Follow(t, d.Cmd)
	require.NoError(t, json.Unmarshal([]byte(d.Until(`"endpoints"`)), d))
	t.Cleanup(func() { d.Interrupt() })
	return d
}

// Interrupt presses Ctrl-C, and returns the exit code.
func (d *Demo) Interrupt() int {
	if d.Cmd.ProcessState == nil {
		defer KillLater(d.Cmd).Stop()
		_ = d.Cmd.Process.Signal(os.Interrupt)
		_ = d.Cmd.Wait()
	}
	return d.Cmd.ProcessState.ExitCode()
}

// InBackground repeats a step until stop is called, or the test ends.
func InBackground(t *testing.T, pause time.Duration, step func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { Every(ctx, pause, func() { step(ctx) }) })
	t.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}
