package storewire

import "context"

// Room is the memory that a feed server has for an answer. A store gives one change however little it is asked
// for, so only the answer's length says what it takes. The zero value is room for any.
type Room struct {
	// Bytes is the longest answer that may be received without a call of Grow.
	Bytes int
	// Grow makes room before a longer one is received, and may wait. It is called again if the scan is made
	// again. It fails only if ctx has ended, so it refuses an answer by ending that of the whole scan.
	Grow func(ctx context.Context, length int) error
}

// Fit returns once there is room for an answer of this length.
func (r Room) Fit(ctx context.Context, length int) error {
	if r.Grow == nil || length <= r.Bytes {
		return nil
	}
	return r.Grow(ctx, length)
}
