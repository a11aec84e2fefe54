package core

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Why a proposal, a read or a command was not carried out.
var (
	// ErrNotLeader: only the leader can do this. A proposal that was already in
	// the log when leadership was lost may still be applied.
	ErrNotLeader = errors.New("this replica is not the leader")
	// ErrUnavailable: no leader backed by a majority answered in time.
	ErrUnavailable = errors.New("this replica cannot reach a leader with a majority")
	// ErrNotReady: the replica awaits founding, is recovering or is catching up.
	ErrNotReady = errors.New("this replica is not ready")
	// ErrStopped: the replica is shutting down. It is also an ErrUnavailable.
	ErrStopped error = stoppedError{}
	// ErrAlreadyInitialised: a replica that belongs to a cluster cannot found one.
	ErrAlreadyInitialised = errors.New("already initialised")
	// ErrRefused: the command makes no sense, or is unsafe, as things stand.
	ErrRefused = errors.New("refused")
)

type stoppedError struct{}

func (stoppedError) Error() string { return "this replica is stopping" }
func (stoppedError) Unwrap() error { return ErrUnavailable }

// Refused returns an ErrRefused whose text is only the reason.
func Refused(format string, args ...any) error { return refusedError{fmt.Errorf(format, args...)} }

type refusedError struct{ error }

func (e refusedError) Unwrap() []error { return []error{ErrRefused, e.error} }

// StateMachine is what the log is applied to. All its methods are called on
// ApplyQueue.
type StateMachine interface {
	// Appended is called, on another goroutine, when an entry enters the log. It may never be committed. It must not block.
	Appended(index uint64, data []byte)
	// Expect is called, on another goroutine, when an entry is queued for Apply. It must not block.
	Expect(index uint64, data []byte)
	// Apply is called for every committed index, in order. data is nil for
	// entries of Raft's own, and must not be changed. waiter is set only in the
	// process that proposed the entry. An error stops the replica before anyone
	// can read or snapshot the state at that index.
	Apply(index uint64, data []byte, waiter any) error
	// Lost says that waiter's proposal was refused, or that its outcome is unknown.
	// Each waiter gets one call, of either Apply or Lost.
	Lost(waiter any, err error)
	// Snapshot captures the present state, quickly. Only one is open at a time,
	// and none during Restore.
	Snapshot() Snapshot
	// Restore replaces the state with what a Snapshot wrote at index.
	Restore(index uint64, r *bufio.Reader) error
}

// Snapshot is a captured state. It is written and closed on FileQueue, while
// applying goes on.
type Snapshot interface {
	io.WriterTo
	Close()
}

// Queue names a queue of background work, which may block. Each runs its work in order.
type Queue int

// The queues.
const (
	LogQueue        Queue = iota // writes to the log
	ApplyQueue                   // calls to the state machine
	FileQueue                    // snapshots being written and removed
	PrepareQueue                 // log segments being written in advance
	ReadQueue                    // reads of the log for followers that are behind
	MemberFileQueue              // writes of the MemberFile, whose disk may hang by itself
	Queues                       // how many there are
)

// Host gives a Core its network and its background work. No method but Pace may
// block, and none may call back into the Core before it returns.
type Host interface {
	// Send may lose, delay, repeat or reorder the message.
	Send(m Message)
	// SendSnapshot has the recipient call ReceiveSnapshot with the named file,
	// then reports to SnapshotSent. cancel makes it fail soon, unless it has ended.
	SendSnapshot(m *pb.Message, file string) (cancel func())
	// AddPeer gives the address of a replica to connect to and send messages to.
	// It replaces any that the ID had.
	AddPeer(m Member)
	// Run queues work, and may be called from other work. If it succeeds, done
	// (if not nil) is called within Core.Do; an error goes to Core.Stop.
	Run(queue Queue, work func() error, done func())
	// Pace rate-limits background writes to the disk; see disk.Pace.
	Pace(bytes int) error
}

// Message is what replicas send each other. One of its last fields is set.
type Message struct {
	From, To         uint64
	Raft             *pb.Message
	RecoveryRequest  *RecoveryRequest
	RecoveryResponse *RecoveryResponse
	Probe            *Probe
}
