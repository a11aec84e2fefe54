package localcluster

import (
	"errors"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"quarry.example/quarry/server/internal/serving/cores"
)

// startChild starts cmd on the given CPUs, or on any if there are none. The caller's goroutine must
// last as long as the child: the child inherits that thread's affinity, and dies when the thread does.
func startChild(cmd *exec.Cmd, cpus []int) error {
	runtime.LockOSThread()
	if len(cpus) > 0 {
		if err := cores.BindThread(0, cpus); err != nil {
			return err
		}
	}
	// In a group of its own the child misses the terminal's Ctrl-C, and is stopped in order instead.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

// awaitStop returns once every thread of a child has stopped, or the child has ended. It reaps nothing.
func awaitStop(pid int) {
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
}
