package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// workerPeriod is how often a worker renews its leases, which last between 2 and 3 seconds.
const workerPeriod = 500 * time.Millisecond

// SubscriptionPart is a range of a named subscription, which one worker at a time consumes.
type SubscriptionPart struct {
	// Range is all that is given when creating.
	Range region.Range
	// Index is its place among the subscription's parts, from 0.
	Index      int
	Checkpoint region.Timestamp
	// WithContents is set in answers, while the part's contents have yet to be consumed.
	WithContents bool
	// Bookmark is the last that was saved with its token.
	Bookmark []byte
	// Worker is its holder's name, or empty.
	Worker string
	// FencingToken is told only to the holder. RenewSubscription with it saves this part's checkpoint, until the part moves.
	FencingToken uint64

	lease *workLease
}

// Work shares the parts of a named subscription with its other workers. worker is a name for listings.
//
// It calls consume in a new goroutine for each part that it is given, to Subscribe with Name and Part. When the part
// is to move, the call's context ends, and its result is ignored. Any other call that returns ends Work with its result.
// So does the end of ctx, or the loss of the subscription, as for a lone subscriber. Work waits for all its calls.
//
// While the worker cannot renew its leases, its parts may move without its knowing, so their feeds' Next waits.
func (c *Client) Work(ctx context.Context, name, worker string, consume func(context.Context, *SubscriptionPart) error) error {
	listed, err := c.Subscription(ctx, name)
	if err != nil {
		return err
	}
	listed.Destination, listed.Format = 0, ""
	return c.WorkFor(ctx, listed, worker, consume)
}

// WorkFor is Work for a subscription as it was read, with the Destination and Format that all its workers must have.
// It is ErrFenced if that subscription has since been dropped and made again.
func (c *Client) WorkFor(ctx context.Context, read NamedSubscription, worker string, consume func(context.Context, *SubscriptionPart) error) error {
	w := &groupWorker{
		client: c, self: &quarryv1.SubscriptionWorker{Id: newToken(), Name: worker}, named: read.arrival(),
		consume: consume, calls: map[uint64]*partCall{}, returned: wake.NewSignal(),
	}
	saved, err := c.arrive(ctx, read, func(read NamedSubscription) (NamedSubscription, error) {
		w.named.Takeovers = read.Takeovers
		return w.renew(ctx, false)
	})
	if err != nil {
		return err
	}
	w.named.FencingToken = saved.FencingToken
	defer w.leave(context.WithoutCancel(ctx))
	w.follow(ctx, saved.Parts)
	for w.returned.Wait(ctx, workerPeriod) {
		// Only a renewal that follows a call's end shows whether the call still had its part.
		results := w.results()
		saved, err := w.renew(ctx, false)
		if subscriptionLost(err) || err != nil && c.life.Err() != nil {
			return err
		} else if err != nil {
			continue
		}
		for token, result := range results {
			if holds(saved.Parts, token) {
				return result
			}
			w.calls[token].stop()
			delete(w.calls, token)
		}
		w.follow(ctx, saved.Parts)
	}
	return ctx.Err()
}

type groupWorker struct {
	client  *Client
	self    *quarryv1.SubscriptionWorker
	named   NamedSubscription
	consume func(context.Context, *SubscriptionPart) error
	// renewed is when the last renewal was sent.
	renewed time.Time
	// calls are kept by their parts' tokens.
	calls    map[uint64]*partCall
	running  sync.WaitGroup
	returned wake.Signal
}

type partCall struct {
	stop  context.CancelFunc
	lease workLease
	// result is nil while it runs.
	result atomic.Pointer[error]
}

func holds(parts []SubscriptionPart, token uint64) bool {
	return slices.ContainsFunc(parts, func(p SubscriptionPart) bool { return p.FencingToken == token })
}

func (w *groupWorker) results() map[uint64]error {
	results := map[uint64]error{}
	for token, call := range w.calls {
		if result := call.result.Load(); result != nil {
			results[token] = *result
		}
	}
	return results
}

func (w *groupWorker) renew(ctx context.Context, release bool) (NamedSubscription, error) {
	request := &quarryv1.SaveSubscriptionRequest{MustExist: true, Worker: w.self, Release: release, IfTakeovers: new(w.named.Takeovers)}
	for token, call := range w.calls {
		if call.result.Load() == nil {
			request.Running = append(request.Running, token)
		}
	}
	w.renewed = time.Now()
	return w.client.saveSubscription(ctx, w.named, request)
}

// follow extends the leases of the parts that are still this worker's, stops the others' calls, and starts one for each new part.
func (w *groupWorker) follow(ctx context.Context, parts []SubscriptionPart) {
	for token, call := range w.calls {
		if holds(parts, token) {
			call.lease.extend(w.renewed)
		} else {
			call.stop()
		}
	}
	for _, part := range parts {
		if part.FencingToken != 0 && w.calls[part.FencingToken] == nil {
			ctx, stop := context.WithCancel(ctx)
			call := &partCall{stop: stop}
			call.lease.extend(w.renewed)
			w.calls[part.FencingToken], part.lease = call, &call.lease
			w.running.Go(func() {
				call.result.Store(new(w.consume(ctx, &part)))
				w.returned.Raise()
			})
		}
	}
}

// leave hands the parts on without waiting for their leases to end, which they do if it fails.
func (w *groupWorker) leave(ctx context.Context) {
	w.follow(ctx, nil)
	w.running.Wait()
	ctx, cancel := context.WithTimeout(ctx, workerPeriod)
	defer cancel()
	_, _ = w.renew(ctx, true)
}
