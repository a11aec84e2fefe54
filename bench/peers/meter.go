package main

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
)

// clock gives every due time and answer time.
var clock = measure.NewClock()

const meterShards = 64

// meter counts one kind of work from its due time to its answer.
type meter struct {
	shards  [meterShards]meterShard
	failure atomic.Pointer[error]
}

type meterShard struct {
	sync.Mutex
	waits             measure.Histogram
	offered, answered int
	last              time.Duration
	_                 [64]byte // Keeps shards on separate cache lines.
}

func (m *meter) locked(client int) *meterShard {
	s := &m.shards[client%meterShards]
	s.Lock()
	return s
}

func (m *meter) offer(client, count int) {
	s := m.locked(client)
	defer s.Unlock()
	s.offered += count
}

func (m *meter) answer(client, count int, due time.Duration) {
	now := clock.Now()
	s := m.locked(client)
	defer s.Unlock()
	s.answered += count
	s.last = now
	s.waits.Add(now-due, uint64(count))
}

// fail records a wrong answer or an error, which ends the run. A nil error is ignored.
func (m *meter) fail(err error) {
	if err != nil {
		first := err
		m.failure.CompareAndSwap(nil, &first)
	}
}

func (m *meter) err() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (m *meter) outstanding() (count int) {
	for i := range meterShards {
		s := m.locked(i)
		count += s.offered - s.answered
		s.Unlock()
	}
	return count
}

// drain waits for every answer, and returns the waits and the time of the last answer. It leaves
// the meter empty.
func (m *meter) drain() (waits measure.Histogram, last time.Duration, err error) {
	const patience, poll = 3 * time.Minute, 5 * time.Millisecond
	for deadline := clock.Now() + patience; m.err() == nil; time.Sleep(poll) {
		left := m.outstanding()
		if left == 0 {
			break
		}
		if left < 0 || clock.Now() > deadline {
			m.fail(errors.New("the answers do not add up to the work offered"))
		}
	}
	for i := range meterShards {
		s := m.locked(i)
		waits.Merge(&s.waits)
		last = max(last, s.last)
		s.waits = measure.Histogram{}
		s.Unlock()
	}
	return waits, last, m.err()
}
