package delivery

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
)

var progressSeeds = flag.Uint64("seeds", 12, "how many seeds TestWhoeverIsAdmittedFinishes runs")

// TestWhoeverIsAdmittedFinishes gives a server far too little memory of every kind, for a seeded crowd
// of slow and stalled subscribers, and stores that come and go. A subscriber may be refused, and then
// asks again. But once admitted, each that reads must get all that it is owed on that one subscription.
func TestWhoeverIsAdmittedFinishes(t *testing.T) {
	const keys, each, largeBytes, crowd = 12, 4, 160 << 10, 30
	for seed := range *progressSeeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				rng := rand.New(rand.NewPCG(seed, 0))
				b.senderCount.Add(1000)
				b.sessions.Memory = fairshare.NewPool(int64(600+rng.IntN(600)) << 10)
				b.limitPages(int64(1+rng.IntN(4)) * largeBytes)
				b.sessions.Pins = session.NewPins(int64(1+rng.IntN(2)) * largeBytes)
				contents, large := rng.IntN(2) == 0, make([]byte, largeBytes)
				perKey := map[bool]int{true: 1, false: each}[contents]
				b.store(keys, perKey, 0)
				for i := range b.stored {
					b.stored[i].Value = large[:[]int{10, 5 << 10, largeBytes}[rng.IntN(3)]]
				}
				began, awayFor := time.Now(), make([]time.Duration, keys)
				for k := range awayFor {
					awayFor[k] = time.Duration(rng.IntN(3000)) * time.Millisecond
				}
				b.beforeYield = func(ctx context.Context, c *region.Change) error {
					if time.Since(began)%(10*time.Second) < awayFor[c.Key[0]] {
						return refusal.Unavailable.Because("the store is away")
					}
					return ctx.Err()
				}

				var unfinished atomic.Int64
				for i := range crowd {
					first := rng.IntN(keys)
					end := first + 1 + rng.IntN(keys-first)
					request := &quarryv1.SubscribeRequest{Range: &quarryv1.KeyRange{Start: []byte{byte(first)}, End: []byte{byte(end)}}, After: 1}
					if contents {
						request.After, request.Contents = logBase, true
					}
					read, pause := []readToEnd{b.readFramed, b.readGRPC}[rng.IntN(2)], time.Duration(1+rng.IntN(600_000))*time.Microsecond
					if i%10 == 1 {
						b.serving.Go(func() { _, _ = read(request, 100*time.Hour) })
						continue
					}
					unfinished.Add(1)
					b.serving.Go(func() {
						got, err := read(request, pause)
						for errors.Is(err, errNotAdmitted) && wake.Sleep(b.ctx, time.Second+pause) {
							got, err = read(request, pause)
						}
						if want := (end - first) * perKey; err != nil || got != want {
							t.Errorf("subscriber %d got %d changes of %d, and ended with: %v", i, got, want, err)
						}
						unfinished.Add(-1)
					})
				}
				for unfinished.Load() > 0 && time.Since(began) < 30*time.Minute {
					time.Sleep(time.Second)
				}
				require.Zero(t, unfinished.Load())
			})
		})
	}
}

var errNotAdmitted = errors.New("not admitted")

// readToEnd counts a subscription's distinct changes until it is resolved to logBase. It pauses at each message.
type readToEnd func(request *quarryv1.SubscribeRequest, pause time.Duration) (changes int, err error)

func (b *bench) readGRPC(request *quarryv1.SubscribeRequest, pause time.Duration) (int, error) {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	l := &finishing{listener: &listener{ctx: ctx, pause: pause, newest: map[string]uint64{}}, finish: cancel}
	switch err := b.Subscribe(request, l); {
	case !l.admitted:
		return 0, errNotAdmitted
	case l.resolved == logBase:
		return l.firsts, nil
	default:
		return l.firsts, err
	}
}

// finishing is a listener that hangs up at logBase.
type finishing struct {
	*listener
	admitted bool
	finish   func()
}

func (f *finishing) Send(*quarryv1.SubscribeResponse) error {
	f.admitted = true
	return nil
}

func (f *finishing) SendMsg(message any) error {
	err := f.listener.SendMsg(message)
	if f.resolved == logBase {
		f.finish()
	}
	return err
}

func (b *bench) readFramed(request *quarryv1.SubscribeRequest, pause time.Duration) (int, error) {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	near, far := net.Pipe()
	context.AfterFunc(ctx, func() { _ = far.Close() })
	m := newMux(b.Service, near)
	body, err := proto.Marshal(request)
	if err != nil {
		return 0, err
	}
	if b.admitTo(m, body) != nil {
		return 0, errNotAdmitted
	}
	b.serving.Go(func() { _ = m.run(ctx); m.close() })
	var parts feedwire.Parts
	seen := map[[2]uint64]bool{}
	for frames := wire.NewFrameReader(far); ; {
		next, err := frames.Next()
		if err != nil {
			return len(seen), err
		}
		for _, frame := range next {
			if frame.Op == feedwire.OpKeepAlive {
				continue
			}
			data, resolved, refused := feedwire.ReadBatch(frame)
			changes, err := feedwire.ReadChanges(nil, parts.Join(data, frame.Op == feedwire.OpPart))
			for _, c := range changes {
				seen[[2]uint64{uint64(c.Key[0]), uint64(c.Timestamp)}] = true
			}
			if err = errors.Join(refused, err); err != nil || resolved == logBase {
				return len(seen), err
			}
			if len(data) > 0 && wake.Sleep(ctx, pause) {
				m.requests <- grant(len(data))
			}
		}
	}
}

// grant gives the first subscription credit.
func grant(credit int) request { return request{id: 1, credit: int64(credit)} }
