// Package choice picks one of several ways to the same answers, by the waits that one client sees. It is a
// pure state machine, and no answer's correctness may rest on it. journal/requests/choosing-ways.md has the reasons for its rule.
//
// An overdue call starts a race: the same harmless probe leaves at one moment on the way in use and on a rival. Whatever
// slows both, such as the client itself, shows no difference. A way that keeps losing is shunned, until it has stopped losing.
//
// Tell the Chooser of each event, then call Step, carry out its Plan, and call it again at the time that the Plan names.
package choice

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	margin = 5 * time.Millisecond

	// A race ends after longestRace at the latest. The pause after it shares no factor with the 100 ms of a CPU quota.
	longestRace, racePause = 500 * time.Millisecond, 23 * time.Millisecond
	// Races that the way in use does not lose are limited to one in each racePeriod, after the first spareRaces.
	racePeriod, spareRaces = time.Second, 8

	// A race counts for mostLost at most, and a way is shunned for more, so no single stall moves anybody.
	mostLost = 100 * time.Millisecond
	// A way may lose one part in forgiven of the time, which leaves the 99th percentile alone.
	forgiven = 100
	// Each move doubles what the next takes, and each calmPeriod without a lost race halves it again.
	calmPeriod, mostMoves = 10 * time.Second, 6

	// A shunned way is tried again after one to two holds, and taken back after cleanRaces unless it has lost lostOnRetry. Each failure doubles its hold.
	firstHold, longestHold  = 15 * time.Second, 2 * time.Minute
	cleanRaces, lostOnRetry = 32, 20 * time.Millisecond
)

// ClearlySlower reports whether one wait is so much longer than another that a move would pay.
func ClearlySlower(wait, other time.Duration) bool { return wait > 2*other+margin }

// Chooser holds what one client has seen of its ways. It is not safe for concurrent use.
type Chooser[W comparable] struct {
	// Alternates has a rival that did not win give the next race to another, in case both ways share the trouble.
	Alternates bool
	fruitless  W

	random  *rand.Rand
	records map[W]*record
	race    race[W]
	overdue bool
	// No race begins before restUntil. paidAt is when those that showed nothing will have been paid for.
	restUntil, paidAt time.Time
	// patience is how much a way may lose. It differs among clients, so that a crowd does not move as one.
	patience time.Duration
	// lostAt is when a way in use last lost a race.
	moves  int
	lostAt time.Time
}

type record struct {
	// lost is how much longer than others the way had taken as of at, less what was forgiven.
	lost time.Duration
	at   time.Time
	// retryAt is zero unless the way is shunned. clean counts the races that it has not lost since then.
	retryAt time.Time
	hold    time.Duration
	clean   int
}

const inUse, rival = 0, 1

type race[W comparable] struct {
	number uint64
	// began is zero once it has been judged.
	began time.Time
	ways  [2]W
	// waits are longestRace until the answers come.
	waits [2]time.Duration
	retry bool
}

// Plan is what the caller must do.
type Plan[W comparable] struct {
	// Use is the way for calls. Rival is the next best, or the same if there is no other.
	Use, Rival W
	// Race, unless it is 0, asks for a probe on each of the two now. Give it to Answered.
	Race uint64
	// DeafUntil is the time before which Overdue does nothing, and need not be called.
	DeafUntil time.Time
	// Next is when to call Step again, if nothing happens before. It may be zero.
	Next time.Time
}

// New returns a Chooser that has seen nothing. Each client needs another seed.
func New[W comparable](seed uint64) *Chooser[W] {
	c := &Chooser[W]{random: rand.New(rand.NewPCG(seed, 1)), records: map[W]*record{}}
	c.patience = c.upToTwice(mostLost)
	return c
}

func (c *Chooser[W]) upToTwice(d time.Duration) time.Duration {
	return d + time.Duration(c.random.Int64N(int64(d)))
}

// Overdue says that a call on the way in use is taking too long. Say so while it still waits, so that the race meets the same trouble.
func (c *Chooser[W]) Overdue() { c.overdue = true }

// Answered takes the answer to a probe. One that fails, or cannot be sent, needs no call.
func (c *Chooser[W]) Answered(race uint64, way W, now time.Time) {
	if i := slices.Index(c.race.ways[:], way); i >= 0 && race == c.race.number {
		c.race.waits[i] = min(now.Sub(c.race.began), c.race.waits[i])
	}
}

// Step takes the ways that are not known to be dead, of which there must be one, with the preferred first. They may differ from call to call.
func (c *Chooser[W]) Step(ways []W, now time.Time) Plan[W] {
	r := &c.race
	if !r.began.IsZero() && (slices.Max(r.waits[:]) < longestRace || now.Sub(r.began) >= longestRace) {
		c.judge(now)
		r.began, c.restUntil = time.Time{}, now.Add(racePause)
	}
	plan, retry := c.pick(ways, now)
	plan.DeafUntil = later(c.restUntil, c.paidAt.Add(-spareRaces*racePeriod))
	wanted := retry && !now.Before(c.restUntil) || c.overdue && !now.Before(plan.DeafUntil)
	if c.overdue = false; wanted && r.began.IsZero() && plan.Rival != plan.Use {
		*r = race[W]{r.number + 1, now, [2]W{plan.Use, plan.Rival}, [2]time.Duration{longestRace, longestRace}, retry}
		plan.Race = r.number
	}
	if !r.began.IsZero() {
		plan.Next = r.began.Add(longestRace)
		plan.DeafUntil = plan.Next
	}
	return plan
}

// pick uses the first way that is not shunned. The rival is the next, unless one before it is due to be tried again.
func (c *Chooser[W]) pick(ways []W, now time.Time) (plan Plan[W], retry bool) {
	first := max(slices.IndexFunc(ways, c.welcome), 0)
	plan.Use, plan.Rival = ways[first], ways[first]
	if others := slices.Delete(slices.Clone(ways), first, first+1); len(others) > 0 {
		if c.Alternates && len(others) > 1 {
			others = slices.DeleteFunc(others, func(way W) bool { return way == c.fruitless })
		}
		plan.Rival = others[max(slices.IndexFunc(others, c.welcome), 0)]
	}
	for _, way := range ways[:first] {
		switch at := c.records[way].retryAt; {
		case !now.Before(at):
			plan.Rival, plan.Next = way, c.restUntil
			return plan, true
		case plan.Next.IsZero() || at.Before(plan.Next):
			plan.Next = at
		}
	}
	return plan, false
}

func (c *Chooser[W]) welcome(way W) bool {
	return c.records[way] == nil || c.records[way].retryAt.IsZero()
}

func (c *Chooser[W]) judge(now time.Time) {
	maps.DeleteFunc(c.records, func(_ W, r *record) bool { return now.Sub(r.at) > 3*longestHold })
	waits := c.race.waits
	own, other := c.recordOf(c.race.ways[inUse], now), c.recordOf(c.race.ways[rival], now)
	lost, won := ClearlySlower(waits[inUse], waits[rival]), ClearlySlower(waits[rival], waits[inUse])
	switch {
	case lost:
		c.moves, c.lostAt = max(c.moves-int(now.Sub(c.lostAt)/calmPeriod), 0), now
		if c.charge(own, other); own.lost > c.patience<<c.moves {
			c.shun(own, now)
			other.retryAt, c.moves = time.Time{}, min(c.moves+1, mostMoves)
		}
	case won:
		if c.charge(other, own); other.lost > c.patience<<c.moves || c.race.retry && other.lost > lostOnRetry {
			c.shun(other, now)
		}
	case c.race.retry:
		if other.clean++; other.clean == cleanRaces {
			other.retryAt = time.Time{}
		}
	}
	if !lost && !c.race.retry {
		c.paidAt, c.fruitless = later(c.paidAt, now).Add(racePeriod), c.race.ways[rival]
	}
}

func (c *Chooser[W]) recordOf(way W, now time.Time) *record {
	r := c.records[way]
	if r == nil {
		r = new(record)
		c.records[way] = r
	}
	r.lost, r.at = max(r.lost-now.Sub(r.at)/forgiven, 0), now
	return r
}

// charge moves the race's difference from the winner's record to the loser's.
func (c *Chooser[W]) charge(loser, winner *record) {
	by := min((c.race.waits[inUse] - c.race.waits[rival]).Abs(), mostLost)
	loser.lost, winner.lost = loser.lost+by, max(winner.lost-by, 0)
}

func (c *Chooser[W]) shun(r *record, now time.Time) {
	r.hold = min(max(2*r.hold, firstHold), longestHold)
	r.retryAt, r.lost, r.clean = now.Add(c.upToTwice(r.hold)), 0, 0
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
