package rebalance

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
)

// renewalPeriod is an eighth of a lease.
const renewalPeriod = 500 * time.Millisecond

// lease is a planner's place among the others. No safety rests on it being fresh: the replicas check each order's.
type lease struct {
	// number is 0 while the planner stands by.
	number atomic.Uint64
	// plan goes out with each renewal.
	plan atomic.Pointer[client.MoveSummary]
}

func newLease() *lease {
	l := new(lease)
	l.plan.Store(new(client.MoveSummary))
	return l
}

// keep asks for the lease until ctx ends, and then gives it up.
func (l *lease) keep(ctx context.Context, c *client.Client, logger *slog.Logger) error {
	host, _ := os.Hostname()
	session, name := rand.Uint64()|1, fmt.Sprintf("%.200s, process %d", host, os.Getpid())
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewalPeriod)
		defer cancel()
		_ = c.ReleasePlannerLease(ctx, session) // Otherwise it runs out.
	}()
	for first := true; ctx.Err() == nil; pause(ctx, renewalPeriod) {
		number, err := c.RenewPlannerLease(ctx, session, name, *l.plan.Load())
		switch {
		case err != nil && ctx.Err() == nil && !refusal.Retryable(err):
			return err
		case err != nil || l.number.Swap(number) == number && !first:
			continue
		case number == 0:
			logger.Info("another planner has the lease, so this one stands by")
		default:
			logger.Info("this planner has the lease")
		}
		first = false
	}
	return nil
}

func pause(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}
