package rebalance

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quarry.example/quarry/client"
)

// maxUnderWay is the most moves that are carried out at once.
const maxUnderWay = 64

// Outcome counts the moves of a plan that have been tried.
type Outcome struct {
	Moved, MovedBytes uint64
	// Skipped counts the regions that had split or merged since the plan was made.
	Skipped uint64
}

// Apply calls move for each of moves, at most perSecond times a second and several at once. A move
// that returns client.ErrNotFound is skipped, and any other error ends the work.
func Apply(ctx context.Context, moves []Move, perSecond float64, move func(context.Context, *Move) error) (Outcome, error) {
	var moved, movedBytes, skipped atomic.Uint64
	limiter := rate.NewLimiter(rate.Limit(perSecond), 1)
	underWay, ctx := errgroup.WithContext(ctx)
	underWay.SetLimit(maxUnderWay)
	for i := range moves {
		if err := limiter.Wait(ctx); err != nil {
			underWay.Go(func() error { return err })
			break
		}
		underWay.Go(func() error {
			switch err := move(ctx, &moves[i]); {
			case errors.Is(err, client.ErrNotFound):
				skipped.Add(1)
			case err != nil:
				return fmt.Errorf("move region %d to store %d: %w", moves[i].Region, moves[i].To, err)
			default:
				moved.Add(1)
				movedBytes.Add(moves[i].Bytes)
			}
			return nil
		})
	}
	err := underWay.Wait()
	return Outcome{Moved: moved.Load(), MovedBytes: movedBytes.Load(), Skipped: skipped.Load()}, err
}
