package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/wake"
)

// pulse is how a gRPC call that may be moved to another replica says that it is not stalled.
type pulse struct {
	// patience is how long it may wait for a response before its replica is doubted.
	patience time.Duration
	// since is when it began to wait, or nil while it does not. answers says that this try has had a response.
	since   atomic.Pointer[time.Time]
	answers atomic.Bool
	// replica is the member that this try went to.
	replica uint64
}

func (p *pulse) waiting() { p.since.Store(new(time.Now())) }

// answered ends the wait, after which the try is not cut short. It is too late if that has been decided.
func (p *pulse) answered() (inTime bool) {
	p.answers.Store(true)
	return p.since.Swap(nil) != nil
}

// persist tries a gRPC call until there is a final answer or ctx ends. With a nil pulse, a try is never cut short.
func (c *Client) persist(ctx context.Context, who audience, p *pulse, try rpc) error {
	return c.persistAt(ctx, who, p, func(ctx context.Context, replica framed.Target) error { return c.callAt(ctx, replica, try) })
}

// attempt is one try of a call at a replica, on any transport.
type attempt func(ctx context.Context, replica framed.Target) error

func (c *Client) persistAt(ctx context.Context, who audience, p *pulse, try attempt) error {
	var retry topology.Retry
	// cause is from the last try that ctx did not cut short, which says more than "deadline exceeded".
	var cause error
	for {
		v := c.pool.lookFor(who)
		choice := v.choice(who)
		way, err := wayOf(choice.Direct), choice.Err
		if err == nil && retry.Pause(way, time.Now()) > 0 {
			err = cause
		} else if err == nil {
			err = c.pool.unlessStranger(way.Address, c.tryOnce(ctx, who, choice.Direct, p, &retry, try))
		}
		switch {
		case c.life.Err() != nil && err != nil:
			return ErrClosed
		case err == nil || !retryable(err):
			return err
		case over(ctx):
			return tooLate(ctx, cmp.Or(cause, err))
		case !errors.Is(err, ErrOverloaded):
			c.pool.doubt(way)
		}
		cause = err
		retry.Failed(way, err, rand.Float64(), time.Now())
		select {
		case <-time.After(retry.Pause(way, time.Now())):
		case <-v.current.Done():
		case <-ctx.Done():
			return tooLate(ctx, cause)
		}
	}
}

// tryOnce cuts a try short if it stalls and the pool then prefers another replica.
func (c *Client) tryOnce(ctx context.Context, who audience, replica framed.Target, p *pulse, retry *topology.Retry, try attempt) error {
	if p == nil {
		return try(ctx, replica)
	}
	trying, cancel := context.WithCancel(ctx)
	defer cancel()
	p.waiting()
	p.answers.Store(false)
	p.replica = replica.ID
	patience := retry.Patience(p.patience)
	go func() {
		for next := patience; wake.Sleep(trying, next); {
			next = patience
			since := p.since.Load()
			if since != nil {
				next -= time.Since(*since)
			}
			if next > 0 {
				continue
			}
			v := c.pool.doubt(wayOf(replica))
			if better := v.choice(who); better.Err == nil && better.Direct.Address != replica.Address && p.since.CompareAndSwap(since, nil) {
				cancel()
			}
			c.grpc.ping(c.life, replica.Address, c.config.Timeout, v.links[wayOf(replica)])
			next = topology.StallAfter / 2
		}
	}()
	err := try(trying, replica)
	if p.answers.Load() {
		*retry = topology.Retry{} // A stream that has got anywhere resumes from there.
	}
	if err != nil && trying.Err() != nil {
		retry.Moved(1)
		return errNoAnswer
	}
	return err
}

// over reports whether ctx has ended or is past its deadline, which gRPC can notice first.
func over(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	return ctx.Err() != nil || limited && time.Until(deadline) <= 0
}
