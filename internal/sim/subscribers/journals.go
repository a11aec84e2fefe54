package subscribers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

const (
	// openAtOnce is how many hosts are asked together. One by one, a fleet's round trips add up to minutes.
	openAtOnce = 32
	// longestSilence is how long a host may take to answer, or to send the next of its journal.
	longestSilence = 30 * time.Second
)

var errSilent = fmt.Errorf("it sent nothing for %v", longestSilence)

// Journal is one store host's record of its writes.
type Journal struct {
	// Open returns what writetruth's Export wrote for some keys. Closing that must end a Read.
	Open func(context.Context, region.Range) (io.ReadCloser, error)
	// Ahead is how far the host's wall clock is ahead of this machine's.
	Ahead time.Duration
}

// read takes in every journal, in an order of its own so that the workers do not all ask one host together.
func (a *audit) read(ctx context.Context, journals []Journal) error {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(openAtOnce)
	keys := a.group.hull()
	var turn sync.Mutex
	for _, host := range rand.Perm(len(journals)) {
		reading.Go(func() error {
			if err := a.readOne(ctx, journals[host], keys, &turn); err != nil {
				return fmt.Errorf("reading the writes of store host %d: %w", host+1, err)
			}
			return nil
		})
	}
	return reading.Wait()
}

func (a *audit) readOne(ctx context.Context, source Journal, keys region.Range, turn *sync.Mutex) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(longestSilence, func() { cancel(errSilent) })
	defer silence.Stop()
	journal, err := source.Open(ctx, keys)
	if err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	context.AfterFunc(ctx, func() { _ = journal.Close() })
	silence.Stop()
	turn.Lock()
	defer turn.Unlock()
	a.aheadMicros = source.Ahead.Microseconds()
	err = writetruth.Read(watchedReader{journal, silence}, a)
	return errors.Join(context.Cause(ctx), err)
}

// watchedReader runs a timer during each Read.
type watchedReader struct {
	io.Reader
	silence *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.silence.Reset(longestSilence)
	defer r.silence.Stop()
	return r.Reader.Read(p)
}
