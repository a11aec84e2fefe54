package poll

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"quarry.example/quarry/internal/wake"
)

// turnBytes ends a lent socket's turn. If it has more, it gets another in the next sweep.
const turnBytes = 32 << 10

// callBytes is the most that one system call moves, since the runtime cannot interrupt it.
const callBytes = 256 << 10

// polled is what a Socket has once it has left Go's poller, which would wake a thread for each packet.
type polled struct {
	// loop is nil until then.
	loop atomic.Pointer[Loop]
	// open is held for each use of fd, and exclusively to close it or change its loop.
	open   sync.RWMutex
	fd     int
	closed bool

	// readable says that a read may find something, and ending that the last will find the end.
	readable, ending atomic.Bool
	// canRead and canWrite wake goroutines that wait. returned ends Lend.
	canRead, canWrite wake.Signal
	returned          chan error

	// The loop's lock guards step, which is nil unless the socket is lent, and busy: it has a turn, or awaits one.
	step func() error
	busy bool
	// inTurn and quota belong to whoever reads.
	inTurn bool
	quota  int
}

func (s *Socket) join(loop *Loop) error {
	s.open.Lock()
	defer s.open.Unlock()
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(err, os.NewSyscallError("dup", dupErr)); err != nil {
		return err
	}
	s.canRead, s.canWrite, s.returned = wake.NewSignal(), wake.NewSignal(), make(chan error, 1)
	s.readable.Store(true)
	s.loop.Store(loop)
	return errors.Join(s.TCPConn.Close(), loop.watch(s))
}

// Control lends use the socket's descriptor, unless it has been closed.
func (s *Socket) Control(use func(fd uintptr)) {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.loop.Load() != nil && !s.closed {
		use(uintptr(s.fd))
	} else if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(use)
	}
}

// HungUp reports whether the other end is known to have closed, though what it sent may be unread.
func (s *Socket) HungUp() (closed bool) {
	s.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		closed = ready > 0
	})
	return closed
}

// Move gives an adopted socket that is not lent to another loop.
func (s *Socket) Move(to *Loop) {
	var err error
	s.open.Lock()
	if !s.closed {
		s.loop.Swap(to).forget(s)
		err = to.watch(s)
	}
	s.open.Unlock()
	if err != nil {
		_ = s.Close()
	}
}

func (s *Socket) close() error {
	s.open.Lock()
	defer s.open.Unlock()
	loop := s.loop.Load()
	if loop == nil || s.closed {
		return s.TCPConn.Close()
	}
	s.closed = true
	loop.forget(s)
	return unix.Close(s.fd)
}

// Lend calls step until that returns an error other than ErrEmpty, and returns the error. Meanwhile a read
// that would wait fails with ErrEmpty, and step is called again, by the loop, once there is more. It should not wait.
func (s *Socket) Lend(step func() error) error {
	loop := s.loop.Load()
	loop.mu.Lock()
	s.step, s.busy = step, true
	loop.giveTurn(s)
	loop.mu.Unlock()
	return <-s.returned
}

func (s *Socket) takeTurn() (err error) {
	s.inTurn, s.quota = true, turnBytes
	for err == nil {
		err = s.step()
	}
	s.inTurn = false
	return err
}

func (s *Socket) Read(p []byte) (int, error) {
	if s.loop.Load() == nil || len(p) == 0 {
		return s.readWaiting(p)
	}
	p = p[:min(len(p), callBytes)]
	for {
		if (s.quota > 0 || !s.inTurn) && s.readable.Swap(false) {
			n, err := s.use(unix.SYS_RECVFROM, p)
			// A short read has emptied the socket, so no second call is needed to learn that.
			if err == nil && (n == len(p) || s.ending.Load()) || errors.Is(err, net.ErrClosed) {
				s.readable.Store(true)
			}
			s.quota -= n
			if n == 0 && err == nil {
				return 0, io.EOF
			}
			if !errors.Is(err, unix.EAGAIN) {
				return n, err
			}
		}
		if s.inTurn {
			return 0, ErrEmpty
		}
		<-s.canRead
	}
}

// use receives or sends. That never waits, so the scheduler need not hear of it, and it skips the checks that read and write make for files.
func (s *Socket) use(call uintptr, p []byte) (int, error) {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	if s.loop.Load() == nil {
		return s.useUnadopted(call, p)
	}
	return transfer(call, uintptr(s.fd), p)
}

func (s *Socket) useUnadopted(call uintptr, p []byte) (n int, failure error) {
	raw, err := s.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { n, failure = transfer(call, fd, p) })
	}
	return n, cmp.Or(err, failure)
}

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// writeSome writes what the kernel has room for.
func (s *Socket) writeSome(p []byte) (int, error) {
	n, err := s.use(unix.SYS_SENDTO, p[:min(len(p), callBytes)])
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, err
}

func (s *Socket) writeAll(p []byte) {
	if s.loop.Load() == nil {
		s.writeWaiting(p)
		return
	}
	for {
		n, err := s.writeSome(p)
		if n == len(p) || err != nil {
			return
		}
		if n == 0 {
			<-s.canWrite
		}
		p = p[n:]
	}
}
