package main

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"quarry.example/quarry/region"
)

// latencyLimit is the p99 under which a rate of heartbeats or lookups counts as held.
const latencyLimit = 20 * time.Millisecond

// fleet is the stores, and what they have reported.
type fleet struct {
	meter
	atlas     *atlas
	reporters []reporter
	turns     []int

	lastAck, longestPause, overtaken atomic.Int64
}

func newFleet(ctx context.Context, s service, a *atlas) (*fleet, error) {
	f := &fleet{atlas: a, turns: make([]int, a.stores)}
	for store := range a.stores {
		r, err := s.newStore(ctx, store, f)
		if err != nil {
			return nil, err
		}
		f.reporters = append(f.reporters, r)
	}
	return f, nil
}

func (f *fleet) report(store, count int, due time.Duration) {
	f.reporters[store].report(f.turns[store], count, due)
	f.turns[store] += count
}

func (f *fleet) acknowledged(store, count int, due time.Duration) {
	now := int64(clock.Now())
	if pause := now - f.lastAck.Swap(now); pause > f.longestPause.Load() {
		f.longestPause.Store(pause)
	}
	f.answer(store, count, due)
}

// truth returns region i as last reported. No reports may be under way.
func (f *fleet) truth(i int) region.Region { return f.atlas.after(i, f.turns[i%f.atlas.stores]) }

func (b *bench) heartbeatsAt(rate float64) load {
	return load{meter: &b.fleet.meter, clients: b.Stores, period: b.Tick, rate: rate, issue: b.fleet.report}
}

// load reports every region once, all at once.
func (b *bench) load(ctx context.Context) (string, error) {
	start := clock.Now()
	for store := range b.Stores {
		b.fleet.offer(store, b.atlas.owned(store))
		b.fleet.report(store, b.atlas.owned(store), start)
	}
	_, last, err := b.fleet.drain()
	if err != nil {
		return "", err
	}
	_, err = b.service.leader(ctx)
	return fmt.Sprintf("%.1f s", (last - start).Seconds()), err
}

func (b *bench) steady(context.Context) (string, error) {
	var results []string
	for _, rate := range b.Steady {
		o, err := b.trial(b.heartbeatsAt(rate), b.Trial)
		if err != nil {
			return "", err
		}
		results = append(results, o.brief())
	}
	return "p99 at " + strings.Join(results, " "), nil
}

func (b *bench) heartbeats(context.Context) (string, error) {
	return b.search(b.Heartbeats, latencyLimit, b.heartbeatsAt)
}

func (b *bench) freeze(ctx context.Context) (string, error) { return b.failover(ctx, syscall.SIGSTOP) }

func (b *bench) kill(ctx context.Context) (string, error) { return b.failover(ctx, syscall.SIGKILL) }

// failover signals the leader under the steady load, and gives the longest time without an
// acknowledgement. A frozen leader is woken only after the last answer.
func (b *bench) failover(ctx context.Context, signal syscall.Signal) (string, error) {
	const before, length = time.Second, 4 * time.Second
	leader, err := b.service.leader(ctx)
	if err != nil {
		return "", err
	}
	pid := b.members[leader].PID
	fault := time.AfterFunc(before, func() {
		b.fleet.longestPause.Store(0)
		b.fleet.fail(syscall.Kill(pid, signal))
	})
	defer fault.Stop()
	_, err = b.trial(b.heartbeatsAt(b.Steady[0]), length)
	if signal == syscall.SIGSTOP {
		b.fleet.fail(syscall.Kill(pid, syscall.SIGCONT))
	}
	return ms(time.Duration(b.fleet.longestPause.Load())) + " ms", err
}
