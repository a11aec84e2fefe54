package delivery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/relay"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
	"quarry.example/quarry/server/internal/feed/timeouts"
	"quarry.example/quarry/server/internal/serving/port"
)

// logBase is where a bench's log begins, and how far it starts out resolved.
const logBase = 1 << 40

// share is the least that a server gives each kind of buffer.
const share = 13<<20 + 240<<10

// bench is a server with no stores and no sockets, on a test's own clock.
type bench struct {
	*Service
	log *changelog.Log
	// out takes what the capture gives. hangUp ends the connections to other servers.
	out     frontier.Output
	hangUp  context.CancelFunc
	capture stillCapture
	ctx     context.Context
	serving sync.WaitGroup
	// stored is the stores' history, in key order. beforeYield is called for each change read of it.
	stored      []region.Change
	beforeYield func(context.Context, *region.Change) error
	yielded     atomic.Int64
}

func onBench(t *testing.T, test func(*testing.T, *bench)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		b := &bench{ctx: ctx, beforeYield: func(ctx context.Context, _ *region.Change) error { return ctx.Err() }}
		b.log = changelog.New(t.TempDir(), changelog.Never, changelog.Limits{MemoryBytes: 1 << 20})
		captured := source.New(source.Config{
			Address: "bench", Cluster: new(client.Client), Timeouts: timeouts.Default, Log: b.log, Writes: new(source.WriteSample), NewCapture: b.NewCapture,
			Mesh: relay.New(relay.Config{Address: "bench", Timeouts: timeouts.Default}),
		})
		var life context.Context
		life, b.hangUp = context.WithCancel(ctx)
		sessions := &session.Registry{Source: captured, Past: history.New(b, share), Memory: fairshare.NewPool(3 * share), Questions: fairshare.NewPool(share), Pins: session.NewPins(share)}
		b.Service = New(sessions, feedconn.NewPool(life, nil), nil, share)
		b.source.SetView(&source.View{Now: logBase})
		b.source.Start(region.Range{}, logBase)
		b.source.CaughtUp()
		b.resolve(logBase)
		defer func() { b.sessions.Past.Wait() }()
		defer b.serving.Wait()
		defer cancel()
		test(t, b)
	})
}

// limitPages leaves the windows as long as they were.
func (b *bench) limitPages(bytes int64) {
	b.sessions.Past = history.New(b, bytes)
	b.sessions.Past.WindowBytes = share / 2
}

func (b *bench) resolve(ts region.Timestamp) { b.capture.resolved.Store(uint64(ts)) }

// stillCapture gives no changes, and has all keys resolved alike.
type stillCapture struct {
	source.Capture
	resolved atomic.Uint64
	full     atomic.Bool
	// stopTakes is how long Stop does.
	stopTakes time.Duration
}

func (b *bench) NewCapture(out frontier.Output) source.Capture {
	b.out = out
	return &b.capture
}

func (*stillCapture) Newest() region.Timestamp { return logBase }

func (c *stillCapture) Advance() region.Timestamp { return region.Timestamp(c.resolved.Load()) }

func (c *stillCapture) Full() bool { return c.full.Load() }

func (*stillCapture) Start(region.Range, region.Timestamp) {}

func (c *stillCapture) Follow(region.Range) source.Watch {
	return source.Watch{Resolved: func() region.Timestamp { return region.Timestamp(c.resolved.Load()) }, Close: func() {}}
}

// store gives each of some keys changes that are spread evenly over the time before logBase.
func (b *bench) store(keys, each, valueBytes int) {
	value := make([]byte, valueBytes)
	for k := range keys {
		for i := range each {
			b.stored = append(b.stored, region.Change{Key: []byte{byte(k)}, Value: value, Timestamp: region.Timestamp(logBase / each * (i + 1))})
		}
	}
}

func (b *bench) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	for _, c := range b.stored {
		if !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through {
			continue
		}
		if err := b.beforeYield(ctx, &c); err != nil {
			return err
		}
		b.yielded.Add(1)
		if err := yield(&c); err != nil {
			return err
		}
	}
	return nil
}

// Contents is right if each key has one change.
func (b *bench) Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error {
	return b.History(ctx, keys, 0, at, yield)
}

// listener is a gRPC stream that records what a subscriber is sent.
type listener struct {
	grpc.ServerStream
	ctx context.Context
	// pause is how long each message or part takes.
	pause time.Duration
	// begun is the parts so far of a message of length bytes.
	begun  []byte
	length int

	mu                 sync.Mutex
	messages, resolves []time.Time
	resolved           region.Timestamp
	// firsts counts the changes that came later than their key's last.
	firsts, repeats int
	newest          map[string]uint64
}

func (l *listener) Context() context.Context               { return l.ctx }
func (l *listener) Send(*quarryv1.SubscribeResponse) error { return nil }

func (l *listener) SendMsg(message any) error {
	part, inParts := message.(port.Part)
	if !inParts {
		encoded := message.(mem.BufferSlice)
		part = port.Part{First: true, Length: encoded.Len(), Data: encoded}
	}
	defer part.Data.Free()
	if part.First != (len(l.begun) == 0) {
		return errors.New("the parts make no whole message")
	} else if part.First {
		l.length = part.Length
	}
	// Timers that are due at once, on many goroutines of one fake clock, crash the race detector.
	if l.pause > 0 {
		wake.Sleep(l.ctx, l.pause)
	}
	if l.begun = append(l.begun, part.Data.Materialize()...); len(l.begun) < l.length {
		return nil
	}
	var response quarryv1.SubscribeResponse
	err := proto.Unmarshal(l.begun, &response)
	l.begun = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range response.GetChanges() {
		if key := string(c.GetKey()); c.GetTimestamp() > l.newest[key] {
			l.newest[key], l.firsts = c.GetTimestamp(), l.firsts+1
		} else {
			l.repeats++
		}
	}
	if l.messages = append(l.messages, time.Now()); response.GetResolved() != 0 {
		l.resolves, l.resolved = append(l.resolves, time.Now()), region.Timestamp(response.GetResolved())
	}
	return err
}

func (b *bench) subscribe(request *quarryv1.SubscribeRequest, pause time.Duration) *listener {
	l := &listener{ctx: b.ctx, pause: pause, newest: map[string]uint64{}}
	b.serving.Go(func() { _ = b.Subscribe(request, l) })
	return l
}

func (l *listener) requireCaughtUp(t *testing.T, changes int) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	require.Equal(t, changes, l.firsts)
	require.EqualValues(t, logBase, l.resolved)
}

// take returns the gaps between messages, and between resolved timestamps, since the last call.
func (l *listener) take() (messages, resolves []time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gaps := func(times *[]time.Time) (gaps []time.Duration) {
		for ; len(*times) > 1; *times = (*times)[1:] {
			gaps = append(gaps, (*times)[1].Sub((*times)[0]))
		}
		return gaps
	}
	return gaps(&l.messages), gaps(&l.resolves)
}

// tickFor resolves further every millisecond, and returns how far.
func (b *bench) tickFor(d time.Duration) (resolved region.Timestamp) {
	for range d.Milliseconds() {
		resolved = region.TimestampAt(time.Now())
		b.resolve(resolved)
		time.Sleep(time.Millisecond)
	}
	return resolved
}

func (b *bench) admitOne() (reader, error) {
	return b.admit(b.ctx, &quarryv1.SubscribeRequest{After: logBase, Direct: true}, new(session.Sender), nil)
}

func oneKey(k byte) *quarryv1.KeyRange {
	return wire.RangeToProto(region.Range{Start: []byte{k}, End: []byte{k + 1}})
}

func TestMessagesThinOutAsSubscribersCome(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		synctest.Wait()
		for _, step := range []struct{ subscribers, millis int64 }{{1, 15}, {900, 15}, {4490, 45}, {7500, 75}, {20_000, 75}} {
			for b.sessions.SubscriberCount.Load() < step.subscribers {
				_, err := b.admitOne()
				require.NoError(t, err)
			}
			b.tickFor(time.Second)
			gaps, _ := l.take()
			require.Equal(t, time.Duration(step.millis)*time.Millisecond, gaps[len(gaps)-1], step.subscribers)
		}
	})
}

func TestAQuietSubscriberHearsTwiceASecond(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.senderCount.Add(1000)
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		time.Sleep(30 * time.Second)
		gaps, resolves := l.take()
		require.Empty(t, resolves)
		require.GreaterOrEqual(t, len(gaps), 59)
		require.LessOrEqual(t, slices.Max(gaps), 500*time.Millisecond)
	})
}

func TestResolvedEverySpacesResolvedTimestamps(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase, ResolvedEveryMillis: 700}, 0)
		last := b.tickFor(5 * time.Second)
		_, gaps := l.take()
		require.Len(t, gaps, 7)
		require.GreaterOrEqual(t, slices.Min(gaps), 700*time.Millisecond)

		// The last advance is only put off, though no other follows it.
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, last, l.resolved)
	})
}

func TestAFullServerRefusesUntilOneLeaves(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		first, err := b.admitOne()
		for err == nil {
			_, err = b.admitOne()
		}
		require.ErrorIs(t, err, refusal.Overloaded)
		require.Greater(t, b.sessions.SubscriberCount.Load(), int64(20_000))
		first.Dismiss()
		_, err = b.admitOne()
		require.NoError(t, err)
	})
}

func TestAReadOfAnyLengthEndsAndKeepsItsProgress(t *testing.T) {
	for name, contents := range map[string]bool{"history": false, "contents": true} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				request := &quarryv1.SubscribeRequest{After: 1}
				if contents {
					request = &quarryv1.SubscribeRequest{After: logBase, Contents: true}
					b.store(32, 1, 10)
				} else {
					b.store(2, 16, 10)
				}
				// Each change takes longer than a minute, and no call gets further than three.
				var calls int
				b.beforeYield = func(ctx context.Context, _ *region.Change) error {
					if calls++; !wake.Sleep(ctx, 70*time.Second) || calls%4 == 0 {
						return refusal.Unavailable.Because("the store has restarted")
					}
					return nil
				}
				b.senderCount.Add(1000)
				l := b.subscribe(request, 0)
				time.Sleep(time.Hour)
				l.requireCaughtUp(t, 32)
				require.Zero(t, l.repeats)
				require.EqualValues(t, 32, b.yielded.Load())
			})
		})
	}
}

func TestReadersOfADeadStoreTakeNothingFromOthers(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const dead = 50
		b.store(dead+2, 1, 100)
		b.beforeYield = func(ctx context.Context, c *region.Change) error {
			if c.Key[0] == dead {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		// Each has read a live store's keys before it comes to the dead one's.
		for i := range byte(dead) {
			keys := wire.RangeToProto(region.Range{Start: []byte{i}})
			b.subscribe(&quarryv1.SubscribeRequest{Range: keys, After: 1}, 0)
			b.subscribe(&quarryv1.SubscribeRequest{Range: keys, After: logBase, Contents: true}, 0)
		}
		time.Sleep(2 * time.Second)
		rewinding := b.subscribe(&quarryv1.SubscribeRequest{Range: oneKey(dead + 1), After: 1}, 0)
		copying := b.subscribe(&quarryv1.SubscribeRequest{Range: oneKey(dead + 1), After: logBase, Contents: true}, 0)
		time.Sleep(time.Millisecond)
		rewinding.requireCaughtUp(t, 1)
		copying.requireCaughtUp(t, 1)
	})
}

func TestACrowdThatRewindsReadsTheStoresOnce(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 32, 10<<10)
		var crowd []*listener
		for i := range uint64(30) {
			crowd = append(crowd, b.subscribe(&quarryv1.SubscribeRequest{After: 1 + i}, time.Millisecond))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for _, l := range crowd {
			l.requireCaughtUp(t, len(b.stored))
		}
		require.Less(t, b.yielded.Load(), int64(len(b.stored)*11/10))
	})
}

// Named consumers save every 5 s, so those that stopped together come back with checkpoints that far apart.
func TestConsumersThatReturnTogetherShareOnePassOverSlowHistory(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 32, 10)
		b.beforeYield = func(ctx context.Context, _ *region.Change) error {
			wake.Sleep(ctx, 50*time.Millisecond)
			return ctx.Err()
		}
		var crowd []*listener
		for i := range uint64(6) {
			crowd = append(crowd, b.subscribe(&quarryv1.SubscribeRequest{After: (20 - i) * uint64(history.Grain)}, time.Millisecond))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		for _, l := range crowd {
			l.requireCaughtUp(t, len(b.stored))
		}
		require.Less(t, b.yielded.Load(), int64(len(b.stored)*11/10))
	})
}

func TestSlowReadersGetOnThoughTheirPagesAreEvicted(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		// Their pages together are twice the memory for pages.
		b.limitPages(4 * history.FirstPageBytes)
		b.store(8, 32, 10<<10)
		var slow []*listener
		for i := range byte(8) {
			slow = append(slow, b.subscribe(&quarryv1.SubscribeRequest{Range: oneKey(i), After: 1}, time.Second))
		}
		time.Sleep(3500 * time.Millisecond)
		quick := b.subscribe(&quarryv1.SubscribeRequest{Range: oneKey(0), After: logBase - 1}, 0)
		time.Sleep(250 * time.Millisecond)
		quick.requireCaughtUp(t, 1)
		time.Sleep(time.Minute)
		for _, l := range slow {
			l.requireCaughtUp(t, 32)
			require.Zero(t, l.repeats)
		}
	})
}

func TestLongHistoryIsResolvedOnTheWay(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 64, 128<<10)
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, time.Millisecond)
		time.Sleep(time.Minute)
		l.requireCaughtUp(t, len(b.stored))
		_, gaps := l.take()
		require.GreaterOrEqual(t, len(gaps), 2)
		require.Less(t, l.repeats, len(b.stored)/2)
	})
}

// admitTo gives a mux that has yet to run its subscription 1, as the Go client would ask for it.
func (b *bench) admitTo(m *mux, request []byte) error {
	request, err := proto.MarshalOptions{}.MarshalAppend(slices.Clip(request), &quarryv1.SubscribeRequest{Direct: true})
	if err != nil {
		return err
	}
	if err := m.open(b.ctx, wire.Frame{ID: 1, Body: request}); err != nil {
		return err
	}
	m.handle(<-m.requests)
	r := <-m.requests
	if r.refused == nil {
		m.handle(r)
	}
	return r.refused
}
