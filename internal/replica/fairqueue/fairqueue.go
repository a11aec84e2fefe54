// Package fairqueue decides in which order stores' reports enter the log.
//
// A store that sends little is light, and its messages bypass the queue. The others' wait here and
// are served round-robin, a step at a time. Few such steps are in the log at once, so a light
// message is never far behind. While there are light stores, a token bucket also limits each heavy one.
//
// Other callers' long commands are queued as if each caller were a heavy store.
//
// A Queue has no lock and no clock. The caller supplies both.
package fairqueue

import (
	"time"

	"quarry.example/quarry/server/internal/serving/bucket"
)

// Costs are in bytes of log, plus as many as would take the time that the step takes to apply.
const (
	// storeRate is what one store gets in a second beside light ones: about 60,000 full reports or
	// 350,000 short heartbeats.
	storeRate = 8 << 20
	// A store is light while it is at most lightBurst ahead of that rate, and waits past heavyBurst.
	lightBurst, heavyBurst = 4 * time.Millisecond, 128 * time.Millisecond

	// Work that costs over longStep, or is in parts, is one split or merge, whose last step delays everybody. It has a second
	// bucket, which keeps that to about a hundredth of the time.
	longStep     = 320 << 10
	longStepRate = 2 << 20
	// slowPiece is what that bucket is charged afterwards for a piece that had to be dealt with by itself.
	slowPiece = 150 * time.Microsecond
	// No store is more than longStepDebt behind, which is less than a client waits for an answer.
	longStepBurst, longStepDebt = 3 * time.Second, 9 * time.Second

	// A span that reports had to search costs searchCost. Nobody can tell beforehand, so for dearFor their store's next ones are
	// taken to be as dear, up to dearest times their cost.
	searchCost, dearest, dearFor = 10, 16, 10 * time.Second
	// That ends sooner once they have paid dearSum, if none has searched again.
	dearSum = 2 * soleWindow

	// window is how much of the queue may be in the log and not yet applied, about 3 ms of work.
	// With no light store to delay, it is soleWindow.
	window, soleWindow = 256 << 10, 1 << 20
	// windowPerStore widens it for each store that waits. When hundreds do, as after an outage, they
	// are the load itself, and could not catch up through a window meant for a flood.
	windowPerStore = 512
	// lightMemory is how long after a light message more are expected.
	lightMemory = time.Second
)

// Step is the part of a message that is applied at once.
type Step[T any] struct {
	Item T
	// Bytes is the memory that it holds.
	Bytes, Cost int
	// Rest is the cost of the steps that follow this one as parts of the same work. They must all be added together.
	// Such work waits for its store's buckets only before it begins, and only one store has any under way.
	Rest int
	// InParts marks the steps of such work, even if it has only one. Their cost says little of how long the last takes.
	InParts bool
}

func (s *Step[T]) isLong() bool { return s.InParts || s.Cost+s.Rest > longStep }

// Store is one store's account.
type Store[T any] struct {
	steps []Step[T]
	bytes int
	// all is charged for every step, and long for the long ones.
	all, long bucket.Bucket
	// Its reports cost dearness times as much until dearUntil, or until they have paid dearLeft.
	dearness, dearLeft int
	dearUntil          time.Time
}

// price returns what work of this cost is likely to take, when it is this store's.
func (s *Store[T]) price(cost int, now time.Time) int {
	if s.dearLeft > 0 && now.Before(s.dearUntil) {
		return cost * s.dearness
	}
	return cost
}

// Searched is for reports of this cost, which turned out to search so many spans.
func (s *Store[T]) Searched(spans, cost int, now time.Time) {
	if dearness := min(1+spans*searchCost/cost, dearest); dearness >= s.price(1, now) {
		s.dearness, s.dearLeft, s.dearUntil = dearness, dearSum, now.Add(dearFor)
	}
}

// Bytes returns how much of the store's waits in the queue.
func (s *Store[T]) Bytes() int { return s.bytes }

// Busy reports whether the store's earlier messages still bear on its next.
func (s *Store[T]) Busy(now time.Time) bool {
	return len(s.steps) > 0 || s.all.Debt(now) > 0 || s.long.Debt(now) > 0 || s.price(1, now) > 1
}

func timeAt(rate, cost int) time.Duration {
	return time.Duration(cost) * time.Second / time.Duration(rate)
}

// due returns when the buckets allow the store's next step.
func (s *Store[T]) due(now time.Time) time.Time {
	wait := s.all.Debt(now) - heavyBurst
	if s.steps[0].isLong() {
		wait = max(wait, s.long.Debt(now)-longStepBurst)
	}
	return now.Add(wait)
}

// Queue holds heavy stores' steps. The zero Queue is empty.
type Queue[T any] struct {
	stores map[uint64]*Store[T]
	// swept is how many stores were left when idle ones were last forgotten.
	swept int
	// turns holds the stores that have steps, the next first.
	turns    []*Store[T]
	inFlight int
	// midway is the store whose last step had a Rest, if any.
	midway *Store[T]
	// light holds the last two different stores that sent a light message, the latest first.
	light [2]sighting[T]
}

type sighting[T any] struct {
	store *Store[T]
	at    time.Time
}

// Store returns a store's account. Ask again each time: one that is not Busy may be replaced.
func (q *Queue[T]) Store(id uint64, now time.Time) *Store[T] {
	// Nearly every account is idle at any moment, so a cluster with more stores than this would make them anew all the time.
	const fewStores = 1 << 16
	if s := q.stores[id]; s != nil {
		return s
	}
	if q.stores == nil || len(q.stores) > 2*q.swept+fewStores {
		busy := map[uint64]*Store[T]{}
		for id, s := range q.stores {
			if s.Busy(now) {
				busy[id] = s
			}
		}
		q.stores, q.swept = busy, len(busy)
	}
	q.stores[id] = new(Store[T])
	return q.stores[id]
}

// Bypass reports whether a message is light, and if so charges for it. It would overtake any steps that the store has waiting.
func (q *Queue[T]) Bypass(s *Store[T], cost int, now time.Time) bool {
	cost = s.price(cost, now)
	if s.all.Debt(now)+timeAt(storeRate, cost) > lightBurst {
		return false
	}
	s.dearLeft -= cost
	s.all.Charge(now, timeAt(storeRate, cost), lightBurst)
	if q.light[0].store != s {
		q.light[1] = q.light[0]
	}
	q.light[0] = sighting[T]{store: s, at: now}
	return true
}

// Add queues a step behind the store's others.
func (q *Queue[T]) Add(s *Store[T], step Step[T]) {
	if len(s.steps) == 0 {
		q.turns = append(q.turns, s)
	}
	s.steps, s.bytes = append(s.steps, step), s.bytes+step.Bytes
}

// shared reports whether a store other than s is light.
func (q *Queue[T]) shared(s *Store[T], now time.Time) bool {
	other := q.light[0]
	if other.store == s {
		other = q.light[1]
	}
	return other.store != nil && now.Sub(other.at) < lightMemory
}

// Next takes the step whose turn it is, of those that are ready. The cost that it then has must later be given to
// Done. If there is none, retry is when a bucket will allow one, or zero if time alone will not help.
func (q *Queue[T]) Next(now time.Time, ready func(*Step[T]) bool) (step Step[T], ok bool, retry time.Time) {
	for range q.turns {
		s := q.turns[0]
		shared := q.shared(s, now)
		if q.inFlight >= soleWindow || shared && q.inFlight >= q.window() || !ready(&s.steps[0]) {
			return step, false, time.Time{}
		}
		q.turns[0], q.turns = nil, q.turns[1:]
		if q.midway != nil && q.midway != s && s.steps[0].Rest > 0 {
			q.turns = append(q.turns, s)
			continue
		}
		if due := s.due(now); shared && q.midway != s && due.After(now) {
			q.turns = append(q.turns, s)
			if retry.IsZero() || due.Before(retry) {
				retry = due
			}
			continue
		}
		step = s.steps[0]
		s.steps[0], s.steps, s.bytes = Step[T]{}, s.steps[1:], s.bytes-step.Bytes
		if q.midway != s {
			s.charge(now, shared, &step)
		}
		if !step.isLong() {
			step.Cost = s.price(step.Cost, now)
			s.dearLeft -= step.Cost
		}
		if step.Rest > 0 {
			q.midway = s
		} else if q.midway == s {
			q.midway = nil
		}
		if len(s.steps) > 0 {
			q.turns = append(q.turns, s)
		}
		q.inFlight += step.Cost
		return step, true, time.Time{}
	}
	return step, false, retry
}

// window is twice as wide while work is midway. Its steps are quick to apply, and none of it is saved until the last has gone.
func (q *Queue[T]) window() int {
	if q.midway != nil {
		return 2*window + windowPerStore*len(q.turns)
	}
	return window + windowPerStore*len(q.turns)
}

func (s *Store[T]) charge(now time.Time, shared bool, first *Step[T]) {
	cost := first.Cost + first.Rest
	if !shared {
		// Capacity that nobody else wanted is free.
		s.all, s.long = bucket.Bucket{}, bucket.Bucket{}
	}
	s.all.Charge(now, timeAt(storeRate, min(s.price(cost, now), longStep)), longStepDebt)
	if first.isLong() {
		s.long.Charge(now, timeAt(longStepRate, cost), longStepDebt)
	}
}

// Surcharge is for a store's split, of which so many pieces turned out to be slow.
func (s *Store[T]) Surcharge(pieces int, now time.Time) {
	s.long.Charge(now, time.Duration(pieces)*slowPiece, longStepDebt)
}

// Done says that steps of this cost have left the log, and reports whether others wait.
func (q *Queue[T]) Done(cost int) (more bool) {
	q.inFlight -= cost
	return len(q.turns) > 0
}

// Drain removes and returns every step.
func (q *Queue[T]) Drain() (steps []Step[T]) {
	for _, s := range q.turns {
		steps = append(steps, s.steps...)
		s.steps, s.bytes = nil, 0
	}
	q.turns, q.midway = nil, nil
	return steps
}
