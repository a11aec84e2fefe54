package measure

import (
	"math"
	"time"

	"quarry.example/quarry/server/internal/sim/workload"
)

// Patience is how long work may wait before it counts as unanswered, and how long after the end of
// a grace period an excused report may be answered.
const Patience = time.Second

// Schedule places a workload's load, windows and grace periods on the run's clock.
type Schedule struct {
	Load Period
	// Step is the length of a Slice: a second or less, and a whole number of them make a window.
	Step           time.Duration
	StepsPerWindow int
	Graces         []Period
}

// NewSchedule returns the schedule of a load that begins at start.
func NewSchedule(w *workload.Workload, start time.Duration) *Schedule {
	s := &Schedule{Load: Period{start, Never}, StepsPerWindow: int(math.Ceil(float64(w.Limits.Window)))}
	if w.Duration > 0 {
		s.Load.To = start + w.Duration.Duration()
	}
	// Rounding down would leave a sliver of a window at the end.
	s.Step = (w.Limits.Window.Duration()-1)/time.Duration(s.StepsPerWindow) + 1
	for _, event := range w.Events {
		if at := start + event.At.Duration(); event.Grace > 0 {
			s.Graces = append(s.Graces, Period{at, at + event.Grace.Duration()})
		}
	}
	return s
}

// Excuse reports whether work that was open from due to ended is exempt from the latency limits,
// and if so when the last grace period that exempts it ends.
func (s *Schedule) Excuse(due, ended time.Duration) (until time.Duration, excused bool) {
	for _, grace := range s.Graces {
		if grace.Meets(due, ended) {
			until, excused = max(until, grace.To), true
		}
	}
	return until, excused
}

// StepOf returns the step that a time of the load lies in. What is held back past the load's end
// belongs to the last step.
func (s *Schedule) StepOf(t time.Duration) int {
	return int((min(t, s.Load.To-1) - s.Load.From) / s.Step)
}

// Slice is the waits of the work that fell due in one step.
type Slice struct {
	// Judged counts towards the limits, and Excused does not.
	Judged, Excused Histogram
	// Unanswered is how many of the judged waits were longer than Patience.
	Unanswered uint64
	// Answered is how much work was answered in the step, whenever it fell due.
	Answered uint64
}

// Merge adds all of other's waits.
func (s *Slice) Merge(other *Slice) {
	s.Judged.Merge(&other.Judged)
	s.Excused.Merge(&other.Excused)
	s.Unanswered += other.Unanswered
	s.Answered += other.Answered
}

// All returns the judged and the excused waits together.
func (s *Slice) All() *Histogram {
	var all Histogram
	all.Merge(&s.Judged)
	all.Merge(&s.Excused)
	return &all
}

// Series is the waits of one kind of work, by step.
type Series map[int]*Slice

// Record counts work that fell due at due and was answered at ended.
func (s Series) Record(schedule *Schedule, due, ended time.Duration, weight uint64) {
	s.add(schedule, due, ended, ended-due, weight)
	if schedule != nil && schedule.Load.From <= due && ended < schedule.Load.To {
		s.slice(schedule.StepOf(ended)).Answered += weight
	}
}

// RecordFailure counts work that was refused or given up at ended. Its wait is endless.
func (s Series) RecordFailure(schedule *Schedule, due, ended time.Duration, weight uint64) {
	s.add(schedule, due, ended, Never, weight)
}

// RecordSample counts a wait that was measured at one moment, which alone decides whether it is excused.
func (s Series) RecordSample(schedule *Schedule, at, wait time.Duration) {
	s.add(schedule, at, at, wait, 1)
}

func (s Series) add(schedule *Schedule, due, ended, wait time.Duration, weight uint64) {
	if schedule == nil || due < schedule.Load.From {
		return
	}
	slice := s.slice(schedule.StepOf(due))
	if _, excused := schedule.Excuse(due, ended); excused {
		slice.Excused.Add(wait, weight)
		return
	}
	slice.Judged.Add(wait, weight)
	if wait > Patience {
		slice.Unanswered += weight
	}
}

func (s Series) slice(step int) *Slice {
	slice := s[step]
	if slice == nil {
		slice = new(Slice)
		s[step] = slice
	}
	return slice
}

// Merge adds all of other's steps.
func (s Series) Merge(other Series) {
	for step, slice := range other {
		s.slice(step).Merge(slice)
	}
}

// Sum returns the steps from first up to, but not including, end, added up.
func (s Series) Sum(first, end int) *Slice {
	var sum Slice
	for step := first; step < end; step++ {
		if slice := s[step]; slice != nil {
			sum.Merge(slice)
		}
	}
	return &sum
}
