package capture

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// A store that has no keys here is tried as seldom as unneededRetry, or when the map gives it some.
const firstRetry, slowestRetry, unneededRetry = 20 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second

// overdueAfter is when a store has left the slow part out of a scan, if that has any other.
const overdueAfter = 200 * time.Millisecond

// A scan costs as much as about fewParts. So a lane that is not urgent rests after one of fewer, while offers gather.
const fewParts, laneRest = 16, 60 * time.Millisecond

// link keeps following one store, and makes the scans that its stream asks for.
type link struct {
	capture *Capture
	store   uint64
	began   time.Time
	// listed and end belong to the roster.
	listed client.Store
	end    context.CancelFunc
	// alive is signalled when the map shows that the store has reported.
	alive wake.Signal
	// wakes counts those that each lane has yet to answer. A goroutine serves it while there are any.
	wakes   [frontier.Lanes]atomic.Int32
	resting [frontier.Lanes]atomic.Bool
	// costly says that the last batch took longer than worthWaking.
	costly atomic.Bool
	mail   chan *storewire.Batch
	// separating is set while the map is asked for the regions of a part that failed.
	separating atomic.Bool

	// mu guards the rest, and is released by unlock. path is nil between two.
	mu     sync.Mutex
	stream *frontier.Stream
	path   *path
}

// path is one call of Routes.Follow.
type path struct {
	ctx   context.Context
	end   context.CancelFunc
	scans sync.WaitGroup
	// complaint limits the log to one failed scan.
	complaint sync.Once
	// summing says that a scan for a sum waits for its turn.
	summing bool
	// After a batch is refused, the rest are dropped.
	heard   bool
	refused error
}

func newBackoff() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstRetry, MaxInterval: slowestRetry, Multiplier: 2, RandomizationFactor: 0.2}
}

// isNew reports whether the store may have yet to finish registering, so that a failure to reach it is no news.
func (l *link) isNew() bool { return time.Since(l.began) < relistInterval }

func (l *link) run(ctx context.Context) {
	c := l.capture
	defer func() {
		l.mu.Lock()
		defer l.unlock()
		l.stream.Close()
	}()
	retry, complained := newBackoff(), false
	for {
		began := time.Now()
		heard, needed, err := l.follow(ctx)
		if ctx.Err() != nil {
			return
		}
		if heard && time.Since(began) > slowestRetry {
			retry, complained = newBackoff(), false
		}
		if retry.MaxInterval = slowestRetry; !needed {
			retry.MaxInterval = unneededRetry
		}
		if !complained && (heard || !l.isNew()) {
			c.config.Logger.Info("lost a store, and will keep trying", "store", l.store, "cause", err)
			complained = true
		}
		if !wake.Sleep(ctx, firstRetry) || !l.alive.Wait(ctx, retry.NextBackOff()) {
			return
		}
	}
}

// follow applies the store's events, from where the stream stands, until their path fails.
func (l *link) follow(ctx context.Context) (heard, needed bool, err error) {
	p := new(path)
	p.ctx, p.end = context.WithCancel(ctx)
	defer p.scans.Wait()
	defer p.end()

	l.mu.Lock()
	from := l.stream.Cursor()
	l.path = p
	l.unlock()
	l.capture.announce()
	err = l.capture.config.Routes.Follow(p.ctx, l.store, from, func(batch *storewire.Batch) error {
		l.receive(batch)
		return nil
	})

	l.mu.Lock()
	defer l.unlock()
	l.applyMail()
	l.path = nil
	l.stream.Disconnect()
	return p.heard, l.stream.Needed(), cmp.Or(p.refused, err)
}

// wake has a lane served. Its goroutine waits for a turn before it takes the lock, so live events never do.
func (l *link) wake(lane frontier.Lane) {
	if wakes := &l.wakes[lane]; wakes.Add(1) == 1 {
		go func() {
			for left := true; left; {
				l.capture.turns[lane] <- struct{}{}
				l.mu.Lock()
				answered := wakes.Load()
				l.serve(lane)
				l.unlock()
				<-l.capture.turns[lane]
				left = wakes.Add(-answered) > 0
			}
		}()
	}
}

func (l *link) rest(lane frontier.Lane) {
	if !l.resting[lane].Swap(true) {
		time.AfterFunc(laneRest, func() {
			l.resting[lane].Store(false)
			l.wake(lane)
		})
	}
}

// serve takes one step in a lane.
func (l *link) serve(lane frontier.Lane) {
	// On a path that has ended, scans would fail and be made again without pause.
	if l.applyMail(); l.stream.ApplyAnswer(lane) || l.resting[lane].Load() || l.path != nil && l.path.ctx.Err() != nil {
		return
	}
	p := l.path
	if lane == frontier.Backlog && l.stream.SumDue() && !p.summing {
		p.summing = true
		p.scans.Go(func() { l.askForSum(p) })
	}
	if scan := l.stream.NextScan(lane); scan != nil {
		p.scans.Go(func() {
			endTurn := func() {}
			if scan.IsFresh() {
				endTurn = l.capture.takeTurn(p.ctx)
			}
			defer endTurn()
			l.scan(p, lane, scan, endTurn)
		})
	}
}

// scan makes one, and calls endTurn once the store has done its part.
func (l *link) scan(p *path, lane frontier.Lane, scan *frontier.Scan, endTurn func()) {
	c := l.capture
	c.announce()
	asking, answered := context.WithCancel(p.ctx)
	overdue := time.AfterFunc(overdueAfter, func() { l.overdue(asking, scan) })
	ctx, giveWay := context.WithCancelCause(p.ctx)
	memory := &charge{pool: &c.answers, giveWay: func() { giveWay(errNoRoom) }}
	answer, err := ask(ctx, c.config.Routes, c.retention, l.store, &scan.Scan, func(ctx context.Context, length int, body io.Reader) ([]byte, error) {
		defer answered()
		defer endTurn()
		return c.receiver(scan, memory)(ctx, length, body)
	})
	overdue.Stop()
	if answered(); err == nil {
		if err = c.findLeaders(p.ctx, scan, answer.Parts); err != nil {
			answer = nil
		}
	}
	complain := func(cause any) {
		if err == nil || !l.isNew() {
			p.complaint.Do(func() { c.config.Logger.Warn("a store's history could not be read", "store", l.store, "cause", cause) })
		}
	}
	switch {
	case err != nil && wake.Sleep(p.ctx, slowestRetry/5):
		complain(err)
	case err == nil && answer.Failure != "":
		complain(answer.Failure)
	}
	if err == nil {
		if (scan.IsFresh() || scan.IsSum()) && len(answer.Parts) > 0 {
			c.attachedAt.Store(time.Now().UnixNano())
		}
		l.separateFailed(p, answer.Parts)
		if (lane == frontier.Watched || lane == frontier.Backlog) && !scan.IsSum() && answer.Covered == len(scan.Ranges) && len(answer.Parts) < fewParts {
			l.rest(lane)
		}
	}
	l.mu.Lock()
	defer l.unlock()
	// An answer waits for its store's stream, which may be slow. So it may yet have to give way.
	keep := context.AfterFunc(ctx, func() {
		l.mu.Lock()
		defer l.unlock()
		l.stream.Answer(scan, nil)
	})
	l.stream.AfterFinish(scan, func() {
		keep()
		giveWay(nil)
		memory.release()
	})
	l.stream.Answer(scan, answer)
}

// receiver charges a scan's answer to memory, if it has more than one part.
func (c *Capture) receiver(scan *frontier.Scan, memory *charge) storewire.Receive {
	return func(ctx context.Context, length int, body io.Reader) ([]byte, error) {
		if length <= storewire.PartBytes {
			return storewire.ReceiveAll(ctx, length, body)
		}
		scan.Arriving()
		return memory.receive(ctx, length, body, func(ctx context.Context, length int) error {
			defer c.ReleaseLarge(scan)
			return memory.take(ctx, length)
		})
	}
}

// overdue takes a scan out of its lane. If it reads several regions as one part, it has them read apart too,
// unless the store answers first, which ends ctx.
func (l *link) overdue(ctx context.Context, scan *frontier.Scan) {
	l.mu.Lock()
	divides := l.stream.Overdue(scan, ctx.Err() != nil)
	l.unlock()
	cluster, keys := l.capture.config.Cluster, scan.Ranges[0].Keys
	for ; divides; divides = wake.Sleep(ctx, slowestRetry) {
		// Most scans are of one region, or of more than the store has. Two lookups tell, for less than a listing.
		first, err := cluster.Lookup(ctx, []region.Query{FirstKey(keys)})
		if err == nil && keymap.Clip(keys, first[0].Range).Equal(keys) {
			return
		}
		if err != nil || first[0].Leader != l.store {
			continue
		}
		if next, err := cluster.Lookup(ctx, []region.Query{{Key: first[0].Range.End}}); err != nil || next[0].Leader != l.store && !next[0].IsGap() {
			continue
		}
		if regions, err := firstRegions(ctx, cluster, keys); err == nil {
			l.mu.Lock()
			l.stream.Divide(scan, regions)
			l.unlock()
			return
		}
	}
}

// separateFailed has the regions of a part that failed read apart, once the map has named them. Failed parts
// are read again at every tick, so it takes one at random, and a store that fails them all does not flood the map.
func (l *link) separateFailed(p *path, parts []storewire.Part) {
	var failed []region.Range
	for i := range parts {
		if parts[i].Outcome == storewire.Failed {
			failed = append(failed, parts[i].Keys)
		}
	}
	if len(failed) == 0 || l.separating.Swap(true) {
		return
	}
	keys := failed[rand.N(len(failed))].Clone()
	p.scans.Go(func() {
		defer l.separating.Store(false)
		if regions, err := firstRegions(p.ctx, l.capture.config.Cluster, keys); err == nil {
			l.mu.Lock()
			defer l.unlock()
			l.stream.ReadApart(keys, regions)
		}
	})
}

// ask makes one scan. With an error, the answer is nil.
func ask(ctx context.Context, routes Routes, kept *retention, store uint64, request *storewire.Scan, receive storewire.Receive) (*storewire.Answer, error) {
	body, err := routes.Scan(ctx, store, storewire.AppendScan(nil, request), receive)
	answer := new(storewire.Answer)
	if err == nil {
		err = answer.Decode(body, request)
	}
	if err == nil {
		err = answer.Abilities.Check()
	}
	if err == nil {
		err = kept.check(ctx, request, answer)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}
