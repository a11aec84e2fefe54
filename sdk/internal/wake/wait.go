package wake

import (
	"context"
	"time"
)

// Wait is Sleep that ends early if the signal is raised.
func (s Signal) Wait(ctx context.Context, longest time.Duration) bool {
	select {
	case <-time.After(longest):
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
