package capture

import (
	"context"
	"errors"
	"io"

	"quarry.example/quarry/internal/changefeed/storewire"
)

var errUncharged = errors.New("there is no memory for the answer yet")

// call is one scan of a fetch.
type call struct {
	*Reader
	*visit
	charge *charge
	// head says that the fetch waits for it, and alone that it asks no other store.
	// most is the longest answer that is taken otherwise, unless it was asked for.
	head, alone bool
	most        int
	// keyBytes is about what the keys of a part take.
	keyBytes int
	// length is that of its last answer, and paid what it has waited its turn for.
	length, paid int

	answer *storewire.Answer
	failed error
	// followed says which of its parts are complete, and came while capture followed the store for their keys.
	followed []bool
}

// run makes the scan. A head that finds no memory hangs up, so that the store keeps nothing for it, and asks again once it has some.
func (c *call) run(ctx context.Context) {
	for c.answer, c.failed = c.ask(ctx); c.head && errors.Is(c.failed, errUncharged); {
		// The next answer begins with other numbers, which may be longer.
		c.paid = c.length + leastBytes
		if c.failed = c.charge.take(ctx, c.paid); c.failed == nil {
			c.charge.missing.Store(0) // The time that the store takes to read is not that of a part.
			c.answer, c.failed = c.ask(ctx)
		}
	}
	if c.failed != nil {
		return
	}
	c.followed = make([]bool, len(c.answer.Parts))
	for i := range c.followed {
		if part := &c.answer.Parts[i]; part.Outcome == storewire.Complete {
			first := &c.owners(part.Keys, c.request.Through, 1)[0]
			c.followed[i] = first.Leader == c.store && first.Range.Equal(part.Keys)
		}
	}
}

func (c *call) ask(ctx context.Context) (*storewire.Answer, error) {
	leave, err := c.share.scans.Enter(ctx, c.request.From())
	if err != nil {
		return nil, context.Cause(ctx)
	}
	defer leave()
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	answer, err := ask(ctx, c.routes, c.retention, c.store, &c.request, func(ctx context.Context, length int, body io.Reader) ([]byte, error) {
		return c.charge.receive(ctx, length, body, func(context.Context, int) error {
			if c.fit(length) {
				return nil
			}
			refuse(errUncharged)
			return errUncharged
		})
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return answer, err
}

// fit charges for an answer, if that needs no wait.
func (c *call) fit(length int) bool {
	parts, excess := c.request.MaxParts, 0
	if c.length = length; length > c.request.MaxBytes+2*leastBytes+2*parts*c.keyBytes {
		excess = length
	}
	decoded := length + parts*partBytes
	if c.share.lastExcess.Store(int64(excess)); c.head {
		return length <= c.paid || c.alone && length <= 3*leastBytes+c.keyBytes || excess == 0 && c.charge.takeSpare(decoded) || c.charge.tryTake(length)
	}
	return excess <= c.most && c.charge.takeSpare(decoded)
}
