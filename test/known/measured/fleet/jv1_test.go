//go:build known

package cases

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const routers = 200

// roundTrip is that from any client or gateway to the replica. JV_ROUND_TRIP, such as 10ms, changes it.
func roundTrip() time.Duration {
	if trip, err := time.ParseDuration(os.Getenv("JV_ROUND_TRIP")); err == nil {
		return trip
	}
	return 30 * time.Millisecond
}

// rush counts the lookups of the routers.
type rush struct {
	offered, answered, refused, failed atomic.Int64
	ended                              chan struct{}
}

// rush has each router look up single keys at a steady rate, for a time or until the test ends.
func (k *cluster) rush(regions int, perSecond float64, length time.Duration) *rush {
	r, clients := &rush{ended: make(chan struct{})}, make([]*client.Client, routers)
	for i := range clients {
		clients[i] = k.connect(false)
		_, err := clients[i].Locate(k.ctx, key(0))
		must(k.t, err)
	}
	k.delay.Store(int64(roundTrip() / 2))
	done := func(_ []region.Span, err error) {
		switch {
		case err == nil:
			r.answered.Add(1)
		case errors.Is(err, client.ErrOverloaded):
			r.refused.Add(1)
		default:
			r.failed.Add(1)
		}
	}
	go func() {
		defer close(r.ended)
		for began, n := time.Now(), 0; time.Since(began) < length && k.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; float64(n) < time.Since(began).Seconds()*perSecond; n++ {
				r.offered.Add(1)
				clients[n%routers].LookupFunc(k.ctx, []region.Query{{By: region.ByKey, Key: key(rand.N(regions))}}, done)
			}
		}
	}()
	return r
}

func lookups(t *testing.T, gateways int) {
	const regions = 1000
	k := newCluster(t, gateways)
	k.deal(tile(regions), k.store(1))
	r := k.rush(regions, 40_000, 8*time.Second)
	time.Sleep(3 * time.Second)
	from, before := time.Now(), r.answered.Load()
	<-r.ended
	offered, answered := r.offered.Load(), r.answered.Load()
	rate := float64(answered-before) / time.Since(from).Seconds()
	t.Logf("%d gateways, round trips of %v: %d offered, %d answered by the end, %d refused, %d failed. %.0f a second, with at most %d unanswered on one connection",
		gateways, roundTrip(), offered, answered, r.refused.Load(), r.failed.Load(), rate, k.mostOpen.Load())
	if answered < offered*9/10 || r.refused.Load() > 0 {
		t.Errorf("only %d of %d lookups were answered", answered, offered)
	}
}

func TestJV1a_GatewaysCarryTheLookupsThatTheReplicaCanAnswer(t *testing.T) { lookups(t, 2) }
func TestJV1a_Control(t *testing.T)                                        { lookups(t, 0) }

// frozen has a store stop ticking, and two others take its regions over and report them at once.
func frozen(t *testing.T, gateways int, perSecond float64) {
	const regions, allowed, length = 30_000, 6 * time.Second, 18 * time.Second
	k, all := newCluster(t, gateways), tile(regions)
	old, heirs := k.store(1), []*store{k.store(2), k.store(3)}
	k.deal(all, old)
	resolved := k.follow()
	r := new(rush)
	if perSecond > 0 {
		r = k.rush(regions, perSecond, length)
	}
	k.delay.Store(int64(roundTrip() / 2))
	time.Sleep(2 * time.Second)
	old.stopped.Store(true)
	k.deal(all, heirs...)
	now, mapped, before := k.now(), time.Now(), r.answered.Load()
	eventually(t, "the feed goes on", func() bool { return resolved() >= now })
	waited := time.Since(mapped)
	t.Logf("%d gateways: the feed went on %.1f s after the map had every heir. Routers had %d answers meanwhile, and %d refusals in all",
		gateways, waited.Seconds(), r.answered.Load()-before, r.refused.Load())
	if waited > allowed {
		t.Errorf("the subscriber waited %v for regions that had leaders, and that the map named", waited.Round(100*time.Millisecond))
	}
}

func TestJV1b_RoutersDoNotHoldUpAFeed(t *testing.T) { frozen(t, 2, 40_000) }
func TestJV1b_Control(t *testing.T)                 { frozen(t, 0, 40_000) }
func TestJV1b_ControlWithoutRouters(t *testing.T)   { frozen(t, 2, 0) }
