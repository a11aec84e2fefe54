package poll

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernel is a loop's descriptors. The sockets are in one epoll set. That and a timer are in a second, on which
// the loop waits through Go's poller, and so holds no thread. The first wakes the second only once for each time that
// it is asked to, which is how a loop rests. Go's own timers would be rounded up to a millisecond.
type kernel struct {
	sockets, timer, outer int
	waiter                syscall.RawConn
	// listening says that the next packet wakes the loop.
	listening bool
	woke      func(uintptr) bool
	events    [1024]unix.EpollEvent
	collected int
}

func openKernel() (*kernel, error) {
	k := new(kernel)
	var errs [3]error
	k.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	k.outer, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	k.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(errs[0], errs[1], errs[2], unix.SetNonblock(k.outer, true),
		control(k.outer, unix.EPOLL_CTL_ADD, k.timer, unix.EPOLLIN|unix.EPOLLET),
		control(k.outer, unix.EPOLL_CTL_ADD, k.sockets, unix.EPOLLONESHOT))
	if err != nil {
		_, _, _ = unix.Close(k.sockets), unix.Close(k.outer), unix.Close(k.timer)
		return nil, err
	}
	k.woke = k.hasWoken
	k.waiter, err = os.NewFile(uintptr(k.outer), "loop").SyscallConn()
	return k, err
}

func control(set, op, fd int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)}))
}

func (k *kernel) add(fd int) error {
	return control(k.sockets, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// The calls below fail only for a descriptor that is not open. None waits, and telling the scheduler of
// them would wake its monitor, which then polls every 20 µs.

func (k *kernel) remove(fd int) { _ = control(k.sockets, unix.EPOLL_CTL_DEL, fd, 0) }

func (k *kernel) setAlarm(wait time.Duration) {
	alarm := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(max(wait, 1), time.Hour)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(k.timer), 0, uintptr(unsafe.Pointer(&alarm)), 0, 0, 0)
}

// wait returns at the alarm or, if it listens, when a socket has news.
func (k *kernel) wait(listens bool) {
	if listens && !k.listening {
		k.listening = true
		_ = control(k.outer, unix.EPOLL_CTL_MOD, k.sockets, unix.EPOLLIN|unix.EPOLLONESHOT)
	}
	_ = k.waiter.Read(k.woke)
}

func (k *kernel) hasWoken(uintptr) bool {
	events := k.look(k.outer)
	for _, event := range events {
		k.listening = k.listening && int(event.Fd) != k.sockets
	}
	return len(events) > 0
}

func (k *kernel) look(set int) []unix.EpollEvent {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&k.events)), uintptr(len(k.events)), 0, 0, 0)
	return k.events[:max(int(n), 0)]
}

// collect returns the sockets that have had news since the last call.
func (k *kernel) collect() []unix.EpollEvent {
	events := k.look(k.sockets)
	k.collected = len(events)
	return events
}

// overflowed reports whether collect may have left some.
func (k *kernel) overflowed() bool { return k.collected == len(k.events) }
