package budget

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
)

var errBusy = refusal.Overloaded.Because("this replica has more reads than it has room for beside its writes")

// smallWork is the most that a small turn is charged for. A longer one was descheduled, along with
// dozens of others, and paying for that would stop the lane just when it is behind.
const smallWork = 250 * time.Microsecond

// Turn is permission to work. Its holder must not wait for the network.
type Turn struct {
	// Waited says that the turn was not granted at once.
	Waited bool

	client *Client
	lane   int
	began  time.Duration
}

// Take waits for a turn. isSmall says that the work takes no more than about 100 microseconds. Past
// the deadline, unless that is zero, the read is refused as overloaded.
func (c *Client) Take(ctx context.Context, isSmall bool, deadline time.Time) (Turn, error) {
	b := c.budget
	b.mu.Lock()
	now := b.now()
	t := Turn{client: c, lane: large, began: now}
	if isSmall {
		t.lane = small
		c.queues[small].credit.count(1, now)
	}
	l, q := &b.lanes[t.lane], &c.queues[t.lane]
	if len(l.ready) == 0 && len(q.waiters) == 0 && b.hasRoom(l) && l.paidUntil <= now && !q.blocked() {
		l.start(q, now)
		b.mu.Unlock()
		return t, nil
	}
	granted := make(chan struct{})
	q.waiters = append(q.waiters, granted)
	b.stats.Waiting++
	if q.index < 0 {
		b.enqueue(c, t.lane)
	}
	b.dispatch(t.lane, now)
	b.mu.Unlock()

	var late <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		late = timer.C
	}
	var err error
	select {
	case <-granted:
	case <-late:
		err = t.withdraw(granted, errBusy)
	case <-ctx.Done():
		err = t.withdraw(granted, ctx.Err())
	}
	t.Waited, t.began = true, b.now()
	return t, err
}

// withdraw gives up waiting and returns cause, unless the turn has just been granted.
func (t Turn) withdraw(granted chan struct{}, cause error) error {
	c, b := t.client, t.client.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	q := &c.queues[t.lane]
	i := slices.Index(q.waiters, granted)
	if i < 0 {
		return nil
	}
	q.waiters = slices.Delete(q.waiters, i, i+1)
	if len(q.waiters) == 0 {
		b.enqueue(c, t.lane)
	}
	if t.lane == small {
		q.credit.count(-1, b.now())
	}
	if b.stats.Waiting--; cause == errBusy { //nolint:errorlint // it is never wrapped
		b.stats.Refusals++
	}
	return cause
}

// Done ends the turn. The client is charged for its length, less the time that it spent waiting for
// locks, and for the transport's work outside it.
func (t Turn) Done(blocked, transport time.Duration) {
	c, b := t.client, t.client.budget
	worked := b.now() - t.began - blocked
	if t.lane == small {
		worked = min(worked, smallWork)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now, l, q := b.now(), &b.lanes[t.lane], &c.queues[t.lane]
	l.running--
	q.running--
	l.charge(q, worked+transport, now)
	if t.lane == small {
		q.credit.count(-1, now)
		q.credit.balance -= transport
	}
	b.enqueue(c, t.lane)
	b.dispatch(t.lane, now)
}
