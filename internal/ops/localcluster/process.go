package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stopTimeout is how long a process has to end by itself before Stop kills it.
	stopTimeout  = 10 * time.Second
	pollInterval = 10 * time.Millisecond
	logTailLines = 15
)

// Process is one child, through all its restarts. Its methods are safe for concurrent use.
type Process struct {
	// Name is unique in the cluster, and Role is one of the Role constants.
	Name, Role string
	// Addr is a loopback address reserved for the process, and HTTPAddr a second one.
	Addr, HTTPAddr string
	// ListenAddr differs from Addr only behind a proxy.
	ListenAddr string
	// DataDir is its disk, and LogPath takes its output.
	DataDir, LogPath string

	cluster *Cluster
	args    []string
	env     []string
	cpus    []int
	// diskDelay is nil unless the process's calls to its disk are held.
	diskDelay func() time.Duration

	mu     sync.Mutex
	binary string
	life   *life // nil while the process is not running
	past   Usage // of the lives that have ended
	// keepsMemory is set by KeepMemory.
	keepsMemory bool
}

// life is one run of a process.
type life struct {
	os       *os.Process
	ended    chan struct{}
	expected bool // its end was asked for
}

// Usage is what a process has consumed, over all its restarts.
type Usage struct {
	// System is the part of CPU that the kernel took.
	CPU, System time.Duration
	// PeakRSSBytes is known on Linux only.
	PeakRSSBytes uint64
}

// Start runs the process again, with the same arguments. It does not wait for it to listen, and
// does nothing if the process is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		return nil
	}
	if err := context.Cause(p.cluster.ctx); err != nil {
		return err
	}
	memory, err := p.prepareMemory()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.binary, p.args...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, slices.Concat(memory, p.env)
	run := &life{ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		var err error
		if p.diskDelay != nil {
			err = holdDiskCalls(p.Role == RoleFeed, p.diskDelay)
		}
		if err == nil {
			err = startChild(cmd, p.cpus)
		}
		started <- err
		if err == nil {
			p.reap(cmd, run)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	run.os, p.life = cmd.Process, run
	return nil
}

// SetBinary names the program that the next Start runs.
func (p *Process) SetBinary(path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.binary = path
}

// HoldDiskCalls has each sync of the process wait for as long as delay says, and also each read and
// write of a feed server's log, which is never synced. It is for Config.Prepare, and needs Linux.
func (p *Process) HoldDiskCalls(delay func() time.Duration) { p.diskDelay = delay }

// AddEnv adds to the environment of the next Start.
func (p *Process) AddEnv(variables ...string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.env = append(p.env, variables...)
}

func (p *Process) reap(cmd *exec.Cmd, run *life) {
	_ = cmd.Wait() // The state says how it ended.
	p.mu.Lock()
	defer p.mu.Unlock()
	p.life = nil
	p.past.CPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	p.past.System += cmd.ProcessState.SystemTime()
	onStopped, code := p.cluster.config.OnStopped, cmd.ProcessState.ExitCode()
	switch {
	case run.expected:
	case onStopped != nil && code <= 0 && (p.Role == RoleMeta || p.Role == RoleFeed || p.Role == RolePlanner):
		go onStopped(p)
	case code != 0:
		p.cluster.fail(fmt.Errorf("%s ended by itself (%s):\n%s", p.Name, cmd.ProcessState, p.LogTail()))
	}
	close(run.ended)
}

// Kill ends the process abruptly, and returns once it is gone.
func (p *Process) Kill() { <-p.end(syscall.SIGKILL) }

// Stop asks the process to end, and returns once it is gone.
func (p *Process) Stop() {
	ended := p.end(syscall.SIGTERM)
	p.Resume()
	select {
	case <-ended:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

func (p *Process) end(signal os.Signal) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		ended := make(chan struct{})
		close(ended)
		return ended
	}
	p.past.PeakRSSBytes = p.usage().PeakRSSBytes
	p.life.expected = true
	_ = p.life.os.Signal(signal) // It fails only if the process has just ended.
	return p.life.ended
}

// Pause freezes the process, leaving its connections open. On Linux it returns once that has happened.
func (p *Process) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil && p.life.os.Signal(syscall.SIGSTOP) == nil {
		awaitStop(p.life.os.Pid)
	}
}

// Resume thaws the process.
func (p *Process) Resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		_ = p.life.os.Signal(syscall.SIGCONT) // It fails only if the process has just ended.
	}
}

// Wipe kills the process and leaves it without a data folder. The old one is moved aside, to go
// with the cluster's folder, because deleting it would stall the syncs of every process on the disk.
func (p *Process) Wipe() error {
	p.Kill()
	aside, err := os.MkdirTemp(filepath.Dir(p.DataDir), "wiped-")
	if err != nil {
		return err
	}
	if err := os.Rename(p.DataDir, filepath.Join(aside, "data")); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Cores returns those that the process is bound to, or nil.
func (p *Process) Cores() []int { return p.cpus }

// PID returns the process's ID, or 0 if it is not running.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return 0
	}
	return p.life.os.Pid
}

// Usage returns what the process has consumed so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usage()
}

func (p *Process) usage() Usage {
	if p.life == nil {
		return p.past
	}
	now := UsageOf(p.life.os.Pid)
	return Usage{CPU: p.past.CPU + now.CPU, System: p.past.System + now.System, PeakRSSBytes: max(p.past.PeakRSSBytes, now.PeakRSSBytes)}
}

// UsageOf returns what any running process has consumed. It is known on Linux only.
func UsageOf(pid int) (usage Usage) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return usage
	}
	if stat, err := proc.Stat(); err == nil {
		usage.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
		usage.System = usage.CPU * time.Duration(stat.STime) / time.Duration(max(stat.UTime+stat.STime, 1))
	}
	if status, err := proc.NewStatus(); err == nil {
		usage.PeakRSSBytes = status.VmHWM
	}
	return usage
}

// WaitListening returns once the process accepts connections.
func (p *Process) WaitListening(ctx context.Context) error {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.ListenAddr)
		if err == nil {
			return conn.Close()
		}
		if p.PID() == 0 {
			return fmt.Errorf("%s ended before it listened:\n%s", p.Name, p.LogTail())
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s to listen: %w", p.Name, errors.Join(context.Cause(ctx), err))
		case <-time.After(pollInterval):
		}
	}
}

// LogTail returns the end of the process's output or, if it panicked, the start of the panic.
func (p *Process) LogTail() string {
	log, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") || line == "WARNING: DATA RACE"
	})
	if first >= 0 {
		return strings.Join(lines[first:min(len(lines), first+3*logTailLines)], "\n")
	}
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}
