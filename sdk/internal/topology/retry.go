package topology

import (
	"errors"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// StallAfter is how long a way may owe an answer, and give none, before it is doubted.
	StallAfter = 80 * time.Millisecond
	// Retries back off from the first pause to the longest.
	firstPause, longestPause = 2 * time.Millisecond, 64 * time.Millisecond
	// A server that refuses for overload has a quarter of a second's work waiting, or more. Thousands of
	// clients that came back sooner would only keep it busy refusing.
	firstOverloadPause, longestOverloadPause = 100 * time.Millisecond, time.Second
	// successesPerMove pay for sending one call twice.
	successesPerMove = 10
	// A copy of a read costs as much if it is answered first, and otherwise successesPerCopy. So many copies may be unpaid.
	successesPerCopy, unpaidCopies = 100, 64
	// A pingBudget has one ping in each pingPeriod, after the first sparePings.
	pingPeriod, sparePings = time.Second, 4
	mostDoublings          = 10
)

// DeadAfter is how long a ping may go unanswered before its connection is replaced, so that a call with this timeout
// has time for another. It doubles with each that was given up in a row, in case the server is only slow.
func DeadAfter(timeout time.Duration, givenUp int) time.Duration {
	return min(min(max(timeout/2, 2*StallAfter), framed.DeadAfter)<<min(givenUp, mostDoublings), framed.DeadAfter)
}

// backoff is half to all of a time that doubles with each failure. jitter is from 0 to 1.
func backoff(first, longest time.Duration, failures int, jitter float64) time.Duration {
	return time.Duration(float64(min(first<<min(failures, mostDoublings), longest)) * (1 + jitter) / 2)
}

// pingBudget bounds the pings that go to a leader because it is late. Every store would otherwise send more of them than it does reports.
type pingBudget struct{ paidAt time.Time }

func (b *pingBudget) allows(now time.Time) bool { return b.paidAt.Sub(now) < sparePings*pingPeriod }

func (b *pingBudget) charge(now time.Time) {
	b.paidAt = now.Add(max(b.paidAt.Sub(now), 0) + pingPeriod)
}

// Retry is the budget for sending one kind of call after failures. A failure leaves room for one
// call, which tests the way, and each success makes room for one more. So calls are sent again no
// faster than others are answered, however many wait. The zero Retry has had no failure.
type Retry struct {
	// room is how many calls may be unanswered, or 0 for any number.
	room     int
	failures int
	// moves counts the times that calls were taken from a way that had stalled, since unpaid was last 0.
	moves, unpaid int
	// owed is how many successes the copies still cost.
	owed   int
	nudges pingBudget
	// way is the one that failed last, which gets no call before resume.
	way    Way
	resume time.Time
}

// Failed takes a retryable error. Calls that fail during one pause count as one. jitter is from 0 to 1.
func (r *Retry) Failed(way Way, err error, jitter float64, now time.Time) {
	r.room = 1
	if r.Pause(way, now) > 0 {
		return
	}
	first, longest := firstPause, longestPause
	if errors.Is(err, refusal.Overloaded) {
		first, longest = firstOverloadPause, longestOverloadPause
	}
	r.way, r.resume = way, now.Add(backoff(first, longest, r.failures, jitter))
	r.failures = min(r.failures+1, mostDoublings)
}

// Moved says that so many calls were taken from a way that may still be working on them.
func (r *Retry) Moved(calls int) {
	r.moves, r.unpaid = min(r.moves+1, mostDoublings/2), r.unpaid+calls*successesPerMove
}

// MayCopy reports whether an overdue read may be sent on a second way too, and if so counts it.
func (r *Retry) MayCopy() bool {
	if r.owed >= unpaidCopies*successesPerCopy {
		return false
	}
	r.owed += successesPerCopy
	return true
}

// MayNudge reports whether a ping may follow an overdue call, and if so counts it.
func (r *Retry) MayNudge(now time.Time) bool {
	if !r.nudges.allows(now) {
		return false
	}
	r.nudges.charge(now)
	return true
}

// CopyWon says that a copy was answered first.
func (r *Retry) CopyWon() { r.owed = max(r.owed-successesPerCopy+successesPerMove, 0) }

// Succeeded takes a final answer, which may be a refusal.
func (r *Retry) Succeeded() {
	if r.failures /= 2; r.room > 0 {
		r.room++
	}
	r.owed = max(r.owed-1, 0)
	if r.unpaid = max(r.unpaid-1, 0); r.unpaid == 0 {
		r.moves = 0
	}
}

// HasRoom reports whether a call may join so many that are unanswered.
func (r *Retry) HasRoom(unanswered int) bool { return r.room == 0 || unanswered < r.room }

// Pause returns how long a call on this way must wait, if that is above 0.
func (r *Retry) Pause(way Way, now time.Time) time.Duration {
	if way != r.way {
		return 0
	}
	return r.resume.Sub(now)
}

// Patience is how long a way must have been quiet for its calls to be moved to a better one. It
// doubles with each move until successes have paid for them all, so moving cannot feed an overload.
func (r *Retry) Patience(usual time.Duration) time.Duration { return usual << r.moves }
