package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

// Each of busyStores makes a batch every busyBeat. Their positions count batches.
const busyStores, busyBeat, busyBatchBytes = 3 * maxCatchUps, 50 * time.Millisecond, 16 << 10

// busyRelay is one relay, those stores, and peers that take their time over each batch.
type busyRelay struct {
	Stores
	began time.Time
	// sent counts the batches that have left the stores.
	sent    atomic.Int64
	readers []*slowReader
}

type slowReader struct {
	// percent is its speed, as a share of what the stores make.
	percent atomic.Int64
	reached [busyStores]atomic.Uint64
}

func (r *busyRelay) Stream(ctx context.Context, _ uint64, at storewire.Cursor, received *atomic.Uint64, deliver func(context.Context, *storewire.Batch, bool) error) (err error) {
	for events := make([]byte, busyBatchBytes); err == nil; at.Position++ {
		// Timers that are due at once can crash the race detector on a simulated clock.
		if wait := time.Until(r.madeAt(at.Position + 1)); wait > 0 && !wake.Sleep(ctx, wait) {
			break
		}
		r.sent.Add(1)
		received.Add(busyBatchBytes)
		err = deliver(ctx, &storewire.Batch{Run: 1, From: at.Position, To: at.Position + 1, Events: events}, time.Until(r.madeAt(at.Position+2)) > 0)
	}
	return context.Canceled
}

func (r *busyRelay) madeAt(position uint64) time.Time {
	return r.began.Add(time.Duration(position) * busyBeat)
}

func startBusyRelay(t *testing.T, percents ...int64) *busyRelay {
	r := &busyRelay{began: time.Now()}
	m := New(Config{Stores: r})
	m.peers.Add(12) // Smaller queues fill sooner.
	var running sync.WaitGroup
	t.Cleanup(m.Wait)
	t.Cleanup(running.Wait)
	for _, percent := range percents {
		reader, p := new(slowReader), m.newPeer()
		reader.percent.Store(percent)
		r.readers = append(r.readers, reader)
		for store := range uint32(busyStores) {
			f := &follower{peer: p, id: store, at: storewire.Cursor{Run: 1}, dropped: make(chan error, 1)}
			running.Go(func() { _ = m.hub.follow(t.Context(), uint64(store), f) })
		}
		running.Go(func() {
			_ = p.out.passTo(t.Context(), func(frame wire.Frame) error {
				if batch := new(storewire.Batch); frame.Op == opBatch && assert.NoError(t, batch.Decode(frame.Body)) {
					wake.Sleep(t.Context(), busyBeat*100/busyStores/time.Duration(reader.percent.Load()))
					assert.LessOrEqual(t, batch.From, reader.reached[frame.ID].Swap(batch.To), "a gap")
				}
				return nil
			})
		})
	}
	return r
}

// lag returns how far a reader is behind the store of which it has least.
func (r *busyRelay) lag(reader int) (lag time.Duration) {
	for store := range busyStores {
		lag = max(lag, time.Since(r.madeAt(r.readers[reader].reached[store].Load())))
	}
	return lag
}

func TestServersThatAreBehindFallBehindAllStoresAlike(t *testing.T) {
	for name, percents := range map[string][]int64{"all of them": {60, 60, 60, 60}, "one": {60, 400, 400, 400}, "most": {60, 60, 70, 400}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const overload = 6 * time.Second
				r, healthy := startBusyRelay(t, percents...), slices.Index(percents, 400)
				for time.Since(r.began) < overload {
					if time.Sleep(busyBeat); healthy >= 0 {
						require.Less(t, r.lag(healthy), 3*busyBeat)
					}
				}
				// The least possible is four tenths.
				require.Less(t, r.lag(0), overload*55/100)
				for _, reader := range r.readers {
					reader.percent.Store(200)
				}
				time.Sleep(overload / 2)
				for reader := range r.readers {
					require.Less(t, r.lag(reader), 3*busyBeat)
				}
			})
		})
	}
}

func TestServersThatAreAllBehindShareEachStoresStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startBusyRelay(t, 60, 60, 60, 60)
		time.Sleep(4 * time.Second)
		require.LessOrEqual(t, r.sent.Load(), int64(busyStores*time.Since(r.began)/busyBeat))
	})
}

func TestAServerThatStaysSlowHoldsNoOtherOnceTheirOverloadHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startBusyRelay(t, 60, 60, 60, 60)
		time.Sleep(3 * time.Second)
		r.readers[0].percent.Store(300)
		time.Sleep(3 * time.Second)
		require.Less(t, r.lag(0), 3*busyBeat)
	})
}
