package capture

import (
	"context"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const firstRetry, slowestRetry = 20 * time.Millisecond, 500 * time.Millisecond

// link keeps following one store, and makes the scans that its stream asks for.
type link struct {
	capture *Capture
	store   uint64
	// address belongs to the follower.
	address string
	stream  *frontier.Stream
	// alive is signalled when the map shows that the store has reported, and wanted when the stream
	// may have a scan to make.
	alive, wanted chan struct{}
	// complaint limits the log to one failed scan between reconnections.
	complaint *sync.Once
}

func newBackoff() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstRetry, MaxInterval: slowestRetry, Multiplier: 2, RandomizationFactor: 0.2}
}

func (l *link) run(ctx context.Context) {
	c := l.capture
	c.mu.Lock()
	l.stream = c.frontier.Follow(l.store, func() { signal(l.wanted) })
	c.mu.Unlock()
	retry, complained := newBackoff(), false
	for {
		began := time.Now()
		heard, err := l.follow(ctx)
		if ctx.Err() != nil {
			return
		}
		if heard && time.Since(began) > slowestRetry {
			retry, complained = newBackoff(), false
		}
		if !complained {
			c.config.Logger.Info("lost a store, and will keep trying", "store", l.store, "cause", err)
		}
		if complained = true; !pause(ctx, firstRetry, nil) || !pause(ctx, retry.NextBackOff(), l.alive) {
			return
		}
	}
}

// follow applies the store's events, from where the stream stands, until their path fails.
func (l *link) follow(ctx context.Context) (heard bool, err error) {
	c := l.capture
	ctx, cancel := context.WithCancel(ctx)
	var scans sync.WaitGroup
	l.complaint = new(sync.Once)
	scans.Go(func() { l.startScans(ctx, &scans) })

	c.announce()
	c.mu.Lock()
	from := l.stream.Cursor()
	c.mu.Unlock()
	err = c.config.Routes.Follow(ctx, l.store, from, func(batch *storewire.Batch) error {
		c.mu.Lock()
		defer c.unlock()
		heard = true
		return l.stream.Apply(batch)
	})

	cancel()
	scans.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	l.stream.Disconnect()
	return heard, err
}

func (l *link) startScans(ctx context.Context, scans *sync.WaitGroup) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wanted:
		}
		l.capture.mu.Lock()
		scan := l.stream.NextScan()
		l.capture.mu.Unlock()
		if scan != nil {
			scans.Go(func() { l.scan(ctx, scan) })
		}
	}
}

func (l *link) scan(ctx context.Context, scan *frontier.Scan) {
	c := l.capture
	c.announce()
	answer, err := ask(ctx, c.config.Routes, l.store, &scan.Scan)
	complain := func(cause any) {
		l.complaint.Do(func() { c.config.Logger.Warn("a store's history could not be read", "store", l.store, "cause", cause) })
	}
	switch {
	case err != nil && pause(ctx, slowestRetry/5, nil):
		complain(err)
	case err == nil && answer.Failure != "":
		complain(answer.Failure)
	}
	c.mu.Lock()
	defer c.unlock()
	if err != nil {
		l.stream.Fail(scan)
	} else {
		l.stream.Answer(scan, answer)
	}
}

// ask makes one scan.
func ask(ctx context.Context, routes Routes, store uint64, request *storewire.Scan) (*storewire.Answer, error) {
	body, err := routes.Scan(ctx, store, storewire.AppendScan(nil, request))
	if err != nil {
		return nil, err
	}
	answer := new(storewire.Answer)
	return answer, answer.Decode(body, request)
}
