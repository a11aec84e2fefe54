package planner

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
	for told := ""; ctx.Err() == nil; pause(ctx, renewalPeriod) {
		number, err := c.RenewPlannerLease(ctx, session, name, *l.plan.Load())
		news, details := "this planner has the lease", []any(nil)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !refusal.Retryable(err):
			return err
		case err != nil:
			news, details = "the cluster gives no lease yet, so this planner waits", []any{"cause", err}
		case number == 0:
			news = "another planner has the lease, so this one stands by"
		}
		if l.number.Store(number); news != told {
			told = news
			logger.Info(news, details...)
		}
	}
	return nil
}

func pause(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}
