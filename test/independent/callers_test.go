package independent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const (
	// Each meter is a region whose size is the number of its last report, so an answer shows how old it is.
	meters = 64
	// callTimeout is the callers' Timeout. A call is late if it ends lateAfter past its time, which
	// leaves room for a busy machine and is still short of the 10 s after which a connection is given up.
	callTimeout, lateAfter = 2 * time.Second, 5 * time.Second
)

func meterRange(i int) region.Range {
	return region.Range{Start: fmt.Appendf(nil, "m%03d", i), End: fmt.Appendf(nil, "m%03d", i+1)}
}

func meterReport(i int, number uint64) *region.Report {
	return &region.Report{Counter: number, Region: region.Region{
		ID: uint64(i + 1), Range: meterRange(i), Epoch: region.Epoch{Version: 1, ConfVer: number / 4},
		Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: number, Keys: uint64(i + 1),
	}}
}

// callers use the Go client with many calls under way. Those are too many to keep, so each is judged as it ends.
type callers struct {
	*cluster
	// reported and saved are each meter's highest number, and stamp the highest timestamp handed out.
	reported, saved [meters]atomic.Uint64
	stamp           atomic.Uint64
	// open counts the calls and reports that have yet to end.
	open, reports atomic.Int64

	mu    sync.Mutex
	found findings
	seen  map[string]int
}

func raise(highest *atomic.Uint64, to uint64) {
	for old := highest.Load(); old < to && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}

func (c *callers) find(check, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found.add(check, "%.3f s: %s", now().Seconds(), fmt.Sprintf(format, args...))
}

func (c *callers) count(what string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seen[what]++
}

func (c *callers) connect() *client.Client {
	started, err := client.New(client.Config{Endpoints: addressesOf(c.members()), Timeout: callTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(started.Close)
	return started
}

// begin notes a call that may take so long. It returns what takes its outcome, and says whether that is an answer.
func (c *callers) begin(what string, limit time.Duration) (end func(error) bool) {
	c.open.Add(1)
	sent, ended := now(), new(atomic.Bool)
	return func(err error) bool {
		if ended.Swap(true) {
			c.find("once", "a %s ended again: %v", what, err)
			return false
		}
		defer c.open.Add(-1)
		if took := now() - sent; took > limit+lateAfter {
			c.find("in time", "a %s with a limit of %v took %v: %v", what, limit, took, err)
		}
		switch {
		case err == nil:
			c.count(what)
		case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
			c.count("out of time")
		case errors.Is(err, client.ErrOverloaded):
			c.count("overloaded")
		case errors.Is(err, client.ErrClosed):
			c.count("closed")
		default:
			c.find("retried", "a %s gave up after %v: %v", what, now()-sent, err)
		}
		return err == nil
	}
}

// expect returns the judge of an answer about a meter, which is to be asked for after this.
func (c *callers) expect(i int) func(keys, number uint64) {
	least := c.saved[i].Load()
	return func(keys, number uint64) {
		switch most := c.reported[i].Load(); {
		case keys != uint64(i+1) || number > most:
			c.find("own answer", "meter %d, at %d, was answered with meter %d at %d", i, most, keys-1, number)
		case number < least:
			c.find("fresh", "meter %d was answered at %d after %d was saved", i, number, least)
		}
	}
}

func (c *callers) lookUp(ctx context.Context, limit time.Duration, from *client.Client, rng *rand.Rand, keys int) {
	queries, judges := make([]region.Query, keys), make([]func(keys, number uint64), keys)
	for k := range queries {
		i := rng.IntN(meters)
		queries[k], judges[k] = region.Query{By: region.ByID, ID: uint64(i + 1)}, c.expect(i)
		if rng.IntN(2) == 0 {
			queries[k] = region.Query{By: region.ByKey, Key: meterRange(i).Start}
		}
	}
	end := c.begin("lookup", limit)
	from.LookupFunc(ctx, queries, func(spans []region.Span, err error) {
		if end(err) {
			for k, judge := range judges {
				judge(spans[k].Keys, spans[k].Bytes)
			}
		}
	})
}

// read starts a lookup or a size query, whose context may end first.
func (c *callers) read(from *client.Client, rng *rand.Rand) {
	ctx, limit := c.ctx, callTimeout
	if rng.IntN(4) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		limit = time.Duration(rng.IntN(200_000)) * time.Microsecond
		time.AfterFunc(limit, cancel)
	}
	if rng.IntN(3) > 0 {
		c.lookUp(ctx, limit, from, rng, oneOf(rng, []int{1, 1, 1, 2, 7, 128, 129}))
		return
	}
	i := rng.IntN(meters)
	judge, end := c.expect(i), c.begin("size", limit)
	from.SizeFunc(ctx, meterRange(i), func(size region.Size, err error) {
		if end(err) {
			judge(size.Keys, size.Bytes)
		}
	})
}

func (c *callers) takeTimestamp(from *client.Client, taken *tape[region.Timestamp]) {
	before, end := c.stamp.Load(), c.begin("timestamp", callTimeout)
	if stamp, err := from.Timestamp(c.ctx); end(err) {
		if uint64(stamp) <= before {
			c.find("timestamps", "%d came after %d", stamp, before)
		}
		raise(&c.stamp, uint64(stamp))
		taken.add(stamp)
	}
}

// newMeterReporter returns what sends a meter's next report. It never waits for an answer, so
// that reports pile up during a fault and are superseded.
func (c *callers) newMeterReporter(from *client.Client) (report func(meter int)) {
	var unanswered sync.Map
	reporter := from.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, a := range answers {
			if _, awaited := unanswered.LoadAndDelete(a.Tag); !awaited {
				c.find("once", "a report was answered again: %+v", a)
				continue
			}
			i, number := a.Tag%meters, a.Tag/meters
			switch {
			case a.Verdict == region.Saved:
				raise(&c.saved[i], number)
				c.reports.Add(1)
			case a.Verdict == region.Superseded && number < c.reported[i].Load():
				c.count("superseded")
			case a.Verdict == region.Outdated && a.Held.ID == i+1 && a.Held.Bytes > number:
				c.count("overtaken")
			default:
				c.find("verdict", "report %d of meter %d was answered %+v", number, i, a)
			}
			c.open.Add(-1)
		}
	}})
	c.t.Cleanup(reporter.Close)
	return func(i int) {
		number := c.reported[i].Add(1)
		tag := number*meters + uint64(i)
		unanswered.Store(tag, nil)
		c.open.Add(1)
		if err := reporter.Heartbeat(meterReport(i, number), tag); err != nil {
			c.open.Add(-1)
			c.find("verdict", "report %d of meter %d was refused: %v", number, i, err)
		}
	}
}
