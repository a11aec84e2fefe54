package replica

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/server/internal/replica/reading"
)

// A client's reads are taken this far ahead of their answers, or by one request if that is larger.
const aheadRequests, aheadBytes = 128, 64 << 10

// streamUnwrittenBytes is how much of a stream's answers may await writing before the next is made.
const streamUnwrittenBytes = 128 << 10

// aheadWeight is a request's part of aheadBytes.
func aheadWeight(length int) int64 {
	return int64(min(max(length, aheadBytes/aheadRequests), aheadBytes))
}

// readStream serves a read on a stream. It keeps receiving while earlier requests wait, so that they
// share ReadIndex batches.
func readStream(open reading.Open) func(context.Context, *caller, exchange) error {
	type received struct {
		reading.Read
		free func()
	}
	return func(ctx context.Context, c *caller, x exchange) error {
		c.Client.Grow(readStreamBytes)
		defer c.Client.Grow(-readStreamBytes)
		waiting, room := make(chan received, aheadRequests), semaphore.NewWeighted(aheadBytes)
		// Only this function's return ends a receive, so what is left over is freed behind it.
		defer func() {
			go func() {
				for r := range waiting {
					r.free()
				}
			}()
		}()
		var ended error
		go func() {
			defer close(waiting)
			for {
				request, free, err := c.receive(ctx, x, time.Time{})
				if ended = err; err != nil {
					return
				}
				r := received{c.Begin(open, request), free}
				if ended = room.Acquire(ctx, aheadWeight(len(request))); ended != nil {
					free()
					return
				}
				waiting <- r
			}
		}()
		var previous reading.Read
		defer func() { _ = x.Send(0) }() // The call's debts end with it, so it lasts as long as they do.
		for r := range waiting {
			r.Follows(&previous)
			previous = r.Read
			err := c.Finish(ctx, r.Read, time.Time{}, x.Keep)
			r.free()
			if err == nil {
				err = x.Send(streamUnwrittenBytes)
			}
			if err != nil {
				return err
			}
			room.Release(aheadWeight(r.Bytes()))
		}
		if errors.Is(ended, io.EOF) {
			return nil
		}
		return c.refuse(ctx, ended)
	}
}
