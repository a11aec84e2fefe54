package choice_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/internal/choice"
)

const (
	ms = time.Millisecond
	// Each client has one call at a time, about every callPeriod, which is overdue after overdueAfter and late after lateAfter.
	clients, ways                       = 60, 3
	callPeriod, overdueAfter, lateAfter = 50 * ms, 10 * ms, 20 * ms
)

// fault returns what is added to the wait of a message that leaves now.
type fault func(c *crowd, way int) time.Duration

// crowd is clients that share a few ways.
type crowd struct {
	random *rand.Rand
	now    time.Duration
	// events are in order, the next last.
	events []event
	fault  fault
	users  [ways]int
	tally
}

type tally struct{ calls, late, races, moves, mostUsers int }

type event struct {
	at time.Duration
	do func()
}

type client struct {
	*crowd
	chooser *choice.Chooser[int]
	ways    []int
	plan    choice.Plan[int]
	clearAt [ways]time.Duration
}

func newCrowd(seed uint64) *crowd {
	c := &crowd{random: rand.New(rand.NewPCG(seed, 0))}
	for i := range clients {
		step := 1 + i/ways%2
		one := &client{crowd: c, chooser: choice.New[int](c.random.Uint64()), ways: []int{i % ways, (i + step) % ways, (i + 2*step) % ways}}
		one.plan.Use = one.ways[0]
		c.users[one.plan.Use]++
		c.after(c.upTo(callPeriod), one.call)
	}
	return c
}

func (c *crowd) upTo(d time.Duration) time.Duration { return time.Duration(c.random.Int64N(int64(d))) }

func (c *crowd) time() time.Time { return time.Unix(1e9, 0).Add(c.now) }

func (c *crowd) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(c.events, c.now+d, func(e event, at time.Duration) int { return int(at - e.at) })
	c.events = slices.Insert(c.events, i, event{c.now + d, do})
}

func (c *crowd) run(length time.Duration, f fault) tally {
	c.fault, c.tally = f, tally{}
	for end := c.now + length; c.now < end; {
		next := c.events[len(c.events)-1]
		c.events, c.now = c.events[:len(c.events)-1], next.at
		next.do()
	}
	return c.tally
}

// wait keeps a way's messages in order, as TCP does.
func (c *client) wait(way int) time.Duration {
	c.clearAt[way] = max(c.clearAt[way], c.now+ms+time.Duration(c.random.ExpFloat64()*float64(ms))+c.fault(c.crowd, way))
	return c.clearAt[way] - c.now
}

func (c *client) call() {
	wait := c.wait(c.plan.Use)
	if c.calls++; wait > lateAfter {
		c.late++
	}
	for due := overdueAfter; due < wait; due += callPeriod {
		c.after(due, func() {
			c.chooser.Overdue()
			c.step()
		})
	}
	c.after(max(wait, callPeriod/2+c.upTo(callPeriod)), c.call)
}

func (c *client) step() {
	was, plan := c.plan, c.chooser.Step(c.ways, c.time())
	if c.plan = plan; plan.Use != was.Use {
		c.moves++
		c.users[was.Use]--
		c.users[plan.Use]++
		c.mostUsers = max(c.mostUsers, c.users[plan.Use])
	}
	if plan.Race != 0 {
		c.races++
		for _, way := range []int{plan.Use, plan.Rival} {
			c.after(c.wait(way), func() {
				c.chooser.Answered(plan.Race, way, c.time())
				c.step()
			})
		}
	}
	if !plan.Next.IsZero() && !plan.Next.Equal(was.Next) {
		c.after(plan.Next.Sub(c.time()), c.step)
	}
}
