package capture

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const firstRetry, slowestRetry = 20 * time.Millisecond, 500 * time.Millisecond

// link keeps following one store, and makes the scans that its stream asks for.
type link struct {
	capture *Capture
	store   uint64
	// address, unowned and end belong to the roster.
	address string
	unowned bool
	end     context.CancelFunc
	// alive is signalled when the map shows that the store has reported.
	alive wake.Signal

	// The capture's lock guards the rest. askScan is nil between paths, and due says that a chore will call it.
	stream  *frontier.Stream
	askScan func()
	due     bool
}

// path is one call of Routes.Follow.
type path struct {
	*link
	end   context.CancelFunc
	scans sync.WaitGroup
	// complaint limits the log to one failed scan.
	complaint sync.Once
	// The capture's lock guards heard and refused. After a batch is refused, the rest are dropped.
	heard   bool
	refused error
}

func newBackoff() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstRetry, MaxInterval: slowestRetry, Multiplier: 2, RandomizationFactor: 0.2}
}

func (l *link) run(ctx context.Context) {
	c := l.capture
	c.lock()
	l.stream = c.frontier.Follow(l.store, l.wake)
	c.unlock()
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
	p := &path{link: l, end: cancel}
	defer p.scans.Wait()
	defer cancel()

	c.lock()
	from, version := l.stream.Cursor(), c.frontier.Version()
	l.askScan = func() { p.startScan(ctx) }
	c.unlock()
	c.announce(version)
	err = c.config.Routes.Follow(ctx, l.store, from, func(batch *storewire.Batch) error {
		c.receive(p, batch)
		return nil
	})

	c.lock()
	defer c.unlock()
	l.askScan = nil
	l.stream.Disconnect()
	return p.heard, cmp.Or(p.refused, err)
}

// wake is called when the stream may have a scan to make.
func (l *link) wake() {
	if l.due {
		return
	}
	l.due = true
	l.capture.inbox.addChore(func() {
		if l.due = false; l.askScan != nil {
			l.askScan()
		}
	})
}

func (p *path) apply(batch *storewire.Batch) {
	if p.refused != nil {
		return
	}
	if p.heard, p.refused = true, p.stream.Apply(batch); p.refused != nil {
		p.end()
	}
}

func (p *path) startScan(ctx context.Context) {
	scan, version := p.stream.NextScan(), p.capture.frontier.Version()
	if scan != nil {
		p.scans.Go(func() {
			p.capture.announce(version)
			p.scan(ctx, scan)
		})
	}
}

func (p *path) scan(ctx context.Context, scan *frontier.Scan) {
	c := p.capture
	answer, err := ask(ctx, c.config.Routes, c.retention, p.store, &scan.Scan)
	complain := func(cause any) {
		p.complaint.Do(func() { c.config.Logger.Warn("a store's history could not be read", "store", p.store, "cause", cause) })
	}
	switch {
	case err != nil && pause(ctx, slowestRetry/5, nil):
		complain(err)
	case err == nil && answer.Failure != "":
		complain(answer.Failure)
	}
	if err != nil {
		c.inbox.addChore(func() { p.stream.Fail(scan) })
	} else {
		c.inbox.addChore(func() { p.stream.Answer(scan, answer) })
	}
}

// ask makes one scan.
func ask(ctx context.Context, routes Routes, kept *retention, store uint64, request *storewire.Scan) (*storewire.Answer, error) {
	body, err := routes.Scan(ctx, store, storewire.AppendScan(nil, request))
	if err != nil {
		return nil, err
	}
	answer := new(storewire.Answer)
	if err := answer.Decode(body, request); err != nil {
		return nil, err
	}
	return answer, kept.check(ctx, request, answer)
}
