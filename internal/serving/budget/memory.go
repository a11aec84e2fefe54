package budget

import (
	"context"
	"errors"
	"time"
)

const (
	// SmallRequestBytes is the longest request that needs no admission.
	SmallRequestBytes = 16 << 10
	// clientRequestBytes is how much of large requests one client may have, or one if it is longer.
	clientRequestBytes = 4 << 20
	// clientAnswerBytes is how much may await writing to a client before its jobs wait.
	clientAnswerBytes = 4 << 20
)

// Admit waits for room for a request of this length, which lasts until release is called. The
// deadline is as for Do.
func (c *Client) Admit(ctx context.Context, length int, deadline time.Time) (release func(), err error) {
	if length <= SmallRequestBytes {
		return func() {}, nil
	}
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, deadline, errBusy)
		defer cancel()
	}
	b := c.budget
	giveBack, err := b.requests.Take(ctx, length, Share{c, clientRequestBytes}, Share{Bytes: b.limits.RequestBytes})
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		if err = context.Cause(ctx); errors.Is(err, errBusy) {
			b.stats.Refusals++
		}
		return nil, err
	}
	c.requestBytes, c.moved = c.requestBytes+length, time.Now()
	return func() {
		giveBack()
		b.mu.Lock()
		defer b.mu.Unlock()
		c.requestBytes -= length
	}, nil
}

// Owe adds to the memory that answers take while they wait to be written to the client, or takes
// from it. It never waits: a client that is owed too much gets no more answers.
func (c *Client) Owe(bytes int) {
	c.budget.mu.Lock()
	defer c.budget.unlock()
	c.owe(bytes)
}

func (c *Client) owe(bytes int) {
	if c.in == nil {
		return
	}
	b := c.budget
	c.answerBytes, b.stats.AnswerBytes, c.moved = c.answerBytes+bytes, b.stats.AnswerBytes+bytes, time.Now()
	if bytes < 0 {
		for i := range c.queues {
			if q := &c.queues[i]; q.in == nil {
				q.place()
			}
		}
	}
}

// answersAreTight reports whether memory for answers is running out.
func (b *Budget) answersAreTight() bool { return b.stats.AnswerBytes > b.limits.AnswerBytes/2 }

// backedUp reports whether the client must read some answers before it gets another.
func (c *Client) backedUp() bool {
	return c.answerBytes > clientAnswerBytes || c.answerBytes > 0 && c.budget.answersAreTight()
}

// evictStalled closes connections that hold memory of a kind that is short, and neither use it nor
// wait for the server.
func (b *Budget) evictStalled() {
	b.mu.Lock()
	defer b.unlock()
	tight, admitting := b.answersAreTight(), b.requests.Short(Share{Bytes: b.limits.RequestBytes})
	if !tight && !admitting {
		return
	}
	now := time.Now()
	for _, clients := range []map[*Client]struct{}{b.readers, b.writers} {
		for c := range clients {
			holds := c.answerBytes > 0 && tight || c.requestBytes > 0 && admitting
			served := (c.queues[small].in != nil || c.queues[large].in != nil) && !c.backedUp()
			if holds && !served && now.Sub(c.moved) > b.limits.Stall {
				b.evict(c)
			}
		}
	}
}
