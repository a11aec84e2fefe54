package capture

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// A read asks for a page of regions at a time. Pages start small after each failure, so that
// waiting for one region does not keep asking for thousands.
const (
	pageGrowth     = 16
	maxPageRegions = 16384
)

var errMissed = refusal.Unavailable.Because("the range has no store that has resolved it yet")

// Reader reads the past from the stores that the map names. It is safe for concurrent use. A read
// takes a connection to each store in its range, so callers should bound how many run at once.
type Reader struct {
	cluster Cluster
	tls     *tls.Config

	addresses sync.Map // store ID to address
	listing   singleflight.Group

	mu     sync.Mutex
	idle   map[uint64][]*readConn
	closed bool
}

// NewReader returns a reader, which must be closed. tlsConfig is nil for plain TCP.
func NewReader(cluster Cluster, tlsConfig *tls.Config) *Reader {
	return &Reader{cluster: cluster, tls: tlsConfig, idle: map[uint64][]*readConn{}}
}

// History yields, exactly once, each change to keys that is later than after and no later than
// through: in key order, and each key's oldest first. A change is only lent to yield.
//
// It waits out moves, failed stores and writes open before through, until ctx ends or yield fails.
// If a store has discarded any of the changes, the error is refusal.Expired.
func (r *Reader) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	return r.read(ctx, storewire.Message{Op: storewire.History, Keys: keys, After: after, Timestamp: through}, yield)
}

// Contents yields, in key order, the put that each key of keys held at a timestamp. It is
// otherwise like History.
func (r *Reader) Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error {
	return r.read(ctx, storewire.Message{Op: storewire.Contents, Keys: keys, Timestamp: at}, yield)
}

// reading is one call of History or Contents.
type reading struct {
	*Reader
	// request's Keys are those that are left.
	request storewire.Message
	done    bool
	yield   func(*region.Change) error
	// last is the last change yielded, by which a region that is read again is not repeated.
	last     region.Change
	yieldErr error
	patience time.Duration
}

// stretch is keys to ask one store for.
type stretch struct {
	store uint64
	keys  region.Range
}

func (r *Reader) read(ctx context.Context, request storewire.Message, yield func(*region.Change) error) error {
	if err := request.Keys.Validate(); err != nil {
		return refusal.Invalid.If(err)
	}
	rd := &reading{Reader: r, request: request, yield: yield, patience: answerTimeout}
	retry := newBackoff()
	for regions := pageGrowth; !rd.done; {
		from := rd.request.Keys.Start
		err := rd.readPage(ctx, regions)
		if !bytes.Equal(from, rd.request.Keys.Start) {
			retry.Reset()
		}
		switch {
		case err == nil:
			regions = min(regions*pageGrowth, maxPageRegions)
		case rd.yieldErr != nil:
			return rd.yieldErr
		case errors.Is(err, refusal.Expired), errors.Is(err, refusal.Denied):
			return err
		case !pause(ctx, retry.NextBackOff(), nil):
			return ctx.Err()
		default:
			regions = 1
		}
	}
	return nil
}

// readPage asks every store of the next regions at once, and takes the answers in key order. What
// is not yet wanted waits in the sockets, which bounds the memory.
func (rd *reading) readPage(ctx context.Context, regions int) error {
	page, err := rd.plan(ctx, regions)
	if err != nil {
		return err
	}
	conns := rd.ask(ctx, page)
	defer func() {
		for store, conn := range conns {
			rd.release(store, conn)
		}
	}()
	for _, next := range page {
		if err := conns[next.store].answer(rd.patience, rd.pass); err != nil {
			rd.failed(next.store, err)
			return err
		}
		rd.request.Keys.Start = next.keys.End
		rd.done = bytes.Equal(next.keys.End, rd.request.Keys.End)
	}
	return nil
}

func (rd *reading) failed(store uint64, err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		rd.patience *= 2
	}
	if rd.yieldErr == nil && !errors.Is(err, errMissed) {
		rd.forget(store)
	}
}

// plan lists the next regions, up to the first gap.
func (rd *reading) plan(ctx context.Context, regions int) ([]stretch, error) {
	left := rd.request.Keys
	page, err := rd.cluster.ScanPage(ctx, left, region.Filter{}, regions)
	if err != nil {
		return nil, err
	}
	var plan []stretch
	for i := range page.Spans {
		span := &page.Spans[i]
		if span.IsGap() || !span.Range.Contains(left.Start) {
			break
		}
		keys := keymap.Clip(left, span.Range)
		if n := len(plan); n > 0 && plan[n-1].store == span.Leader {
			plan[n-1].keys.End = keys.End
		} else {
			plan = append(plan, stretch{span.Leader, keys})
		}
		if left.Start = keys.End; bytes.Equal(keys.End, left.End) {
			break
		}
	}
	if len(plan) == 0 {
		return nil, errMissed
	}
	return plan, nil
}

func (rd *reading) ask(ctx context.Context, page []stretch) map[uint64]*readConn {
	conns := map[uint64]*readConn{}
	request := rd.request
	for _, next := range page {
		if conns[next.store] == nil {
			conns[next.store] = rd.acquire(next.store)
		}
		request.Keys = next.keys
		conns[next.store].add(&request)
	}
	for store, conn := range conns {
		conn.send(ctx, rd.Reader, store)
	}
	return conns
}

func (rd *reading) pass(change *region.Change) error {
	if cmp.Or(bytes.Compare(change.Key, rd.last.Key), cmp.Compare(change.Timestamp, rd.last.Timestamp)) <= 0 {
		return nil
	}
	rd.last.Key, rd.last.Timestamp = append(rd.last.Key[:0], change.Key...), change.Timestamp
	rd.yieldErr = rd.yield(change)
	return rd.yieldErr
}
