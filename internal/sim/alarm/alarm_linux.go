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
	read [8]byte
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

func (a *Alarm) wait(d time.Duration) bool {
	var setErr error
	err := a.raw.Control(func(fd uintptr) {
		setErr = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	})
	if err != nil || setErr != nil {
		return false
	}
	_, err = a.file.Read(a.read[:])
	return err == nil
}
