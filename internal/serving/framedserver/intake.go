package framedserver

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/serving/bucket"
	"quarry.example/quarry/server/internal/serving/budget"
)

const (
	// StoreBytes is how much of one store's reports may wait in a server before more are refused.
	// It is more than a Reporter leaves unanswered.
	StoreBytes = 2<<20 + 256<<10
	// ShortBytes is the longest batch that is read without waiting for room.
	ShortBytes = 64 << 10
	// A batch keeps its room for as long as its link takes to carry it. So one connection has only
	// connectionRoom, and all that come from one host for the same stores have hostRoom.
	allRoom, hostRoom, connectionRoom = 32 << 20, 8 << 20, 2 << 20
	// Refusing a batch means reading it, which would otherwise take every core. So a store's refused
	// batches are read at refusedRate, refusalPause apart. A new connection has no pause to serve, so a
	// refused batch also keeps its room for that long.
	refusedRate, refusalPause = 16 << 20, time.Millisecond
	// longestPause lets a store recover soon after its flood, however long that lasted.
	longestPause = 5 * time.Second
	// lateCheck is how long a batch that has had its time can keep room that another waits for.
	lateCheck = 20 * time.Millisecond
)

// Intake divides a server's writers among its loops. It bounds the memory of the long batches of reports that it is
// reading, and the rate of those that it refuses.
type Intake struct {
	loops   []*writeLoop
	writers atomic.Uint64

	medium, large room
	commands      budget.Room

	mu sync.Mutex
	// paused holds what each store owes for its refusals. swept is how many were left when those that
	// owe nothing were last removed.
	paused map[uint64]bucket.Bucket
	swept  int
}

// NewIntake returns the Intake of a server whose writes are read by one or more loops.
func NewIntake(loops ...*poll.Loop) *Intake {
	in := &Intake{paused: map[uint64]bucket.Bucket{}}
	for _, loop := range loops {
		in.loops = append(in.loops, newWriteLoop(loop))
	}
	return in
}

func (in *Intake) nextLoop() *writeLoop { return in.loops[in.writers.Add(1)%uint64(len(in.loops))] }

// AwaitCommand waits until a caller's unanswered commands, with one more of this length, are within what a store may have waiting.
func (in *Intake) AwaitCommand(ctx context.Context, caller string, length int) (release func(), err error) {
	return in.commands.Take(ctx, length, budget.Share{Holder: caller, Bytes: connectionRoom})
}

func readingTime(length int) time.Duration { return time.Duration(length) * time.Second / refusedRate }

func (in *Intake) charge(store uint64, length int) (until time.Time) {
	now := time.Now()
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.paused) > 2*in.swept {
		maps.DeleteFunc(in.paused, func(_ uint64, b bucket.Bucket) bool { return b.Debt(now) == 0 })
		in.swept = len(in.paused)
	}
	owed := in.paused[store]
	until = now.Add(owed.Charge(now, refusalPause+readingTime(length), longestPause))
	in.paused[store] = owed
	return until
}

// Sender is a connection or stream that carries reports.
type Sender struct {
	Caller security.Identity
	// From is the host and port at the far end of its connection.
	From   string
	Intake *Intake
	// HangUp ends the connection or stream.
	HangUp func()

	pausedUntil atomic.Pointer[time.Time]
	// heardAt is when a batch that has room last got any further, or nil if none is being read.
	heardAt atomic.Pointer[time.Time]
}

// Heard says that more of the admitted batch has arrived, if there is one.
func (s *Sender) Heard() {
	if s.heardAt.Load() != nil {
		s.heardAt.Store(new(time.Now()))
	}
}

func (s *Sender) silent() bool {
	at := s.heardAt.Load()
	return at != nil && time.Since(*at) >= framed.DeadAfter
}

// Refused says that a store's batch was refused for overload, which delays the sender's next.
func (s *Sender) Refused(store uint64, length int) {
	s.pausedUntil.Store(new(s.Intake.charge(store, length)))
}

func (s *Sender) paused() bool { return s.pausedUntil.Load() != nil }

// Pause waits until the next batch may be read, or ctx ends.
func (s *Sender) Pause(ctx context.Context) {
	if s.paused() {
		wake.Sleep(ctx, time.Until(*s.pausedUntil.Swap(nil)))
	}
}

// Admit waits for room to read a batch of this length. Call release once it has been read, and
// either queued or refused.
func (s *Sender) Admit(ctx context.Context, length int) (release func(), err error) {
	s.Pause(ctx)
	if length <= ShortBytes {
		return func() {}, nil
	}
	room := &s.Intake.medium
	if length > LargeBytes {
		room = &s.Intake.large
	}
	type origin struct {
		address string
		stores  security.Stores
	}
	host, _, _ := net.SplitHostPort(s.From)
	shares := []budget.Share{{Holder: origin{s.From, s.Caller.Stores}, Bytes: connectionRoom}, {Holder: origin{host, s.Caller.Stores}, Bytes: hostRoom}}
	giveBack, err := room.take(ctx, length, shares...)
	if err != nil {
		return nil, err
	}
	// A sender that is cut off only sends the same again, so a slow one is left alone until its room is wanted.
	// Those that wait for its own shares are behind the same link, and would be no quicker, unless it has fallen silent.
	s.heardAt.Store(new(time.Now()))
	reading, read := context.WithCancel(context.WithoutCancel(ctx))
	late := time.AfterFunc(framed.Patience(length), func() {
		for !room.wanted() && (!s.silent() || !slices.ContainsFunc(shares, room.shares.Short)) {
			if !wake.Sleep(reading, lateCheck) {
				return
			}
		}
		s.HangUp()
	})
	return func() {
		late.Stop()
		read()
		s.heardAt.Store(nil)
		if !s.paused() {
			giveBack()
		} else {
			time.AfterFunc(readingTime(length), giveBack)
		}
	}, nil
}
