package poll

import (
	"container/heap"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quarry.example/quarry/internal/stage"
)

const (
	// loadPeriod is about how far back a loop's load is averaged.
	loadPeriod = 10 * time.Millisecond
	// A goroutine that spends from one to two reliefPeriods on one sweep is relieved by another, so
	// a callback that waits holds up only its own socket.
	reliefPeriod = 4 * time.Millisecond
	// turnsPerPass take about a cadence. After so many, a long sweep passes on what it has read, as it does at its end.
	turnsPerPass = 64
	never        = time.Duration(math.MaxInt64)
)

// The process's loops, each of which starts when it is first used.
var (
	// Main serves all that is in a hurry.
	Main = &Loop{cadence: 500 * time.Microsecond, fullLoad: 25_000}
	// Background serves whatever must not delay that. Each of its sweeps costs a replica a read barrier.
	Background = &Loop{cadence: time.Millisecond, fullLoad: 20_000}
)

var epoch = time.Now()

func clock() time.Duration { return time.Since(epoch) }

// Loop gives turns to sockets that have something to read, and then to timers that are due.
type Loop struct {
	// Sweeps measures them. What arrives during one waits for the next, so the slowest is about the longest wait to be read.
	Sweeps stage.Meter

	// cadence is the least time between two sweeps when it has fullLoad things to do in a second. With half as many,
	// it is a quarter of that. It is added to a message's wait at most once at each end. See journal/requests/lookup-waits.md.
	cadence  time.Duration
	fullLoad float64

	mu     sync.Mutex
	kernel *kernel
	byFD   map[int32]*Socket
	timers timerHeap
	// ready are the sockets of this sweep, from next on, and later those of the one after.
	ready, later []*Socket
	next         int

	// The sweep under way, or the last, began at began, and has done so many turns and timers.
	sweeping bool
	began    time.Duration
	done     int
	// load is how many it did in a second, lately.
	load float64
	// alarm is when a loop that waits will wake by itself, and resting says that nothing may wake it sooner.
	alarm   time.Duration
	resting bool

	// keeper numbers the goroutine that runs the loop. relief is nil while the loop is idle.
	keeper int
	relief *time.Timer
}

// start is called with the lock held.
func (l *Loop) start() (err error) {
	if l.kernel != nil {
		return nil
	}
	l.kernel, err = openKernel()
	if err == nil {
		l.byFD, l.sweeping = map[int32]*Socket{}, true
		go l.run(l.keeper)
	}
	return err
}

func (l *Loop) watch(s *Socket) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.start(); err != nil {
		return err
	}
	l.byFD[int32(s.fd)] = s
	return l.kernel.add(s.fd)
}

// forget also has s read once more, in case it is being closed.
func (l *Loop) forget(s *Socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.kernel != nil {
		delete(l.byFD, int32(s.fd))
		l.kernel.remove(s.fd)
	}
	l.notify(s)
	l.wakeBy(0)
}

func (l *Loop) notify(s *Socket) {
	s.readable.Store(true)
	if s.Backlogged() {
		s.canWrite.Raise()
	}
	if s.step == nil {
		s.canRead.Raise()
	} else if !s.busy {
		s.busy, l.later = true, append(l.later, s)
	}
}

// wakeBy makes sure of a sweep by then, or as soon afterwards as the cadence allows.
func (l *Loop) wakeBy(at time.Duration) {
	if l.kernel != nil && !l.sweeping && !l.resting && at < l.alarm {
		l.alarm = at
		l.kernel.setAlarm(at - clock())
	}
}

// giveTurn releases the lock meanwhile.
func (l *Loop) giveTurn(s *Socket) {
	l.mu.Unlock()
	err := s.takeTurn()
	l.mu.Lock()
	switch {
	case !errors.Is(err, ErrEmpty):
		s.step, s.busy = nil, false
		s.returned <- err
	case s.readable.Load():
		l.later = append(l.later, s)
		l.wakeBy(0)
	default:
		s.busy = false
	}
}

func (l *Loop) run(keeper int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		// A goroutine that has been relieved still helps to finish its sweep.
		for l.next < len(l.ready) {
			s := l.ready[l.next]
			l.ready[l.next], l.next, l.done = nil, l.next+1, l.done+1
			l.giveTurn(s)
			if l.next%turnsPerPass == 0 {
				l.fireTimers(keeper, 0)
			}
		}
		l.fireTimers(keeper, l.began)
		if l.keeper != keeper {
			return
		}
		if l.began > 0 {
			l.Sweeps.Record(0, clock()-l.began)
		}
		l.wait()
		l.beginSweep()
	}
}

// fireTimers releases the lock meanwhile. Those of AfterSweep are due by 0.
func (l *Loop) fireTimers(keeper int, dueBy time.Duration) {
	for l.keeper == keeper && len(l.timers) > 0 && l.timers[0].at <= dueBy {
		t, _ := heap.Pop(&l.timers).(*Timer)
		if t.at > 0 {
			l.done++
		}
		l.mu.Unlock()
		t.fire()
		l.mu.Lock()
	}
}

// Sibling returns a new loop that is paced as l is.
func (l *Loop) Sibling() *Loop {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &Loop{cadence: l.cadence, fullLoad: l.fullLoad}
}

// Awaited says that the present turn serves a sender which does nothing until it is answered. A rest would only
// slow such a one down, so its turn counts towards none.
func (l *Loop) Awaited() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.done = max(l.done-1, 0)
}

// SetFullLoad is for a process whose timers do much of its work, so that fewer things to do in a second keep the loop busy.
func (l *Loop) SetFullLoad(perSecond float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fullLoad = perSecond
}

// wait releases the lock until the next sweep is due. A lone request is answered at once, so
// only a loop that has had several things to do rests.
func (l *Loop) wait() {
	l.load += float64(l.done) / loadPeriod.Seconds()
	if len(l.later) > 0 || l.kernel.overflowed() {
		return
	}
	share := min(l.load/l.fullLoad, 1)
	rested := l.began + time.Duration(float64(l.cadence)*share*share)
	l.sweeping, l.resting, l.alarm = false, l.done > 1 && rested > clock(), never
	if l.resting {
		l.alarm = rested
	} else if len(l.timers) > 0 {
		l.alarm = l.timers[0].at
	}
	wait, listens := l.alarm-clock(), !l.resting
	if wait > 0 {
		l.kernel.setAlarm(wait)
		l.mu.Unlock()
		l.kernel.wait(listens)
		l.mu.Lock()
	}
}

func (l *Loop) beginSweep() {
	now := clock()
	l.load *= math.Exp(float64(l.began-now) / float64(loadPeriod))
	l.sweeping, l.began, l.done = true, now, 0
	for _, event := range l.kernel.collect() {
		if s := l.byFD[event.Fd]; s != nil {
			if event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
				s.ending.Store(true)
			}
			l.notify(s)
		}
	}
	l.ready, l.later, l.next = l.later, l.ready[:0], 0
	if l.relief == nil {
		l.relief = time.AfterFunc(reliefPeriod, l.checkProgress)
	}
}

func (l *Loop) checkProgress() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if clock()-l.began >= reliefPeriod {
		if !l.sweeping {
			l.relief = nil
			return
		}
		l.keeper++
		go l.run(l.keeper)
	}
	l.relief.Reset(reliefPeriod)
}
