package localcluster

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heldCall and callVerdict are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	heldCall struct {
		id uint64
		_  [72]byte
	}
	callVerdict struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// holdDiskCalls has the kernel hold the syncs of the next child that the caller's goroutine starts, and
// with transfers its positioned reads and writes too. That takes no privilege. The filter is set on
// the goroutine's thread alone, which ends with it, and the child inherits it.
func holdDiskCalls(transfers bool, delay func() time.Duration) error {
	runtime.LockOSThread()
	calls := []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC}
	if transfers {
		calls = append(calls, unix.SYS_PREAD64, unix.SYS_PWRITE64)
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for i, call := range calls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: call, Jt: uint8(len(calls) - i)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// By default a filter also turns on defences against speculation, which would slow the child by themselves.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program))) //nolint:gosec // The call has no wrapper.
	if errno != 0 {
		return fmt.Errorf("a slow disk needs seccomp's notifications, of Linux 5.8 or later: %w", errno)
	}
	go releaseCalls(listener, delay)
	return nil
}

// releaseCalls lets each held call go on after its delay, until nobody is left to make one.
func releaseCalls(listener uintptr, delay func() time.Duration) {
	var held sync.WaitGroup
	defer unix.Close(int(listener))
	defer held.Wait()
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if ready[0].Revents&(unix.POLLHUP|unix.POLLNVAL) != 0 {
			return
		}
		// Either request fails only if a signal has cut the call short. It is then made again.
		call := new(heldCall)
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(call))); errno == 0 { //nolint:gosec // No wrapper.
			held.Go(func() {
				time.Sleep(delay())
				verdict := &callVerdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
				for errno := unix.EINTR; errno == unix.EINTR; {
					_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(verdict))) //nolint:gosec // No wrapper.
				}
			})
		}
	}
}
