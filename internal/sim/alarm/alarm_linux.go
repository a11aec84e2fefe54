package alarm

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm is a kernel timer that Go's network poller watches, so waiting holds no thread.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// New returns an Alarm, which the caller must close.
func New() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "timer")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// Close ends the current wait and every later one.
func (a *Alarm) Close() { _ = a.file.Close() }

// WaitUntil returns true once t has come, or false if the Alarm was closed first.
func (a *Alarm) WaitUntil(t time.Time) bool {
	var set bool
	var setErr error
	// The timer is never read, since setting it clears it. So a wait is one system call.
	err := a.raw.Read(func(fd uintptr) (done bool) {
		left := time.Until(t)
		if set && left <= 0 {
			return true
		}
		set, setErr = true, unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(left, 1)))}, nil)
		return setErr != nil
	})
	return err == nil && setErr == nil
}
