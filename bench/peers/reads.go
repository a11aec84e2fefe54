package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/region"
)

const (
	sizeClients = 4
	lookupGrain = time.Millisecond
	// maxWaitingLookups ends a trial before Quarry's client, which holds 65,536, refuses any.
	maxWaitingLookups = 50_000
)

func (b *bench) newRouters(count int) (routers []router, err error) {
	for range count {
		r, err := b.service.newRouter()
		if err != nil {
			return nil, err
		}
		routers = append(routers, r)
	}
	return routers, nil
}

// lookups searches for the highest rate of single lookups of random regions, with no writes.
func (b *bench) lookups(ctx context.Context) (string, error) {
	routers, err := b.newRouters(b.Routers)
	if err != nil {
		return "", err
	}
	m := new(meter)
	issue := func(client, count int, due time.Duration) {
		for range count {
			i := rand.IntN(b.Regions)
			routers[client].lookup(ctx, i, func(got *region.Region, err error) {
				if err == nil {
					want := b.fleet.truth(i)
					err = mismatch(got, &want)
				}
				m.fail(err)
				m.answer(client, 1, due)
			})
		}
	}
	at := func(rate float64) load {
		period := time.Duration(float64(b.Routers) / rate * float64(time.Second))
		return load{meter: m, clients: b.Routers, period: period, rate: rate, issue: issue, grain: lookupGrain, maxBacklog: maxWaitingLookups}
	}
	// Connections open on first use, which should not count against the first rate.
	if _, err := b.trial(at(b.Lookups/2), b.Trial/10); err != nil {
		return "", err
	}
	return b.search(b.Lookups, latencyLimit, at)
}

// ranges times queries over the middle half of the map: alone, and then back to back from several
// clients beside the steady heartbeats.
func (b *bench) ranges(ctx context.Context) (string, error) {
	routers, err := b.newRouters(sizeClients)
	if err != nil {
		return "", err
	}
	from, to := b.Regions/4, b.Regions/4+b.Regions/2
	var bytes uint64
	for i := from; i < to; i++ {
		bytes += b.fleet.truth(i).Bytes
	}
	// Bytes are checked only while they stand still, and only if the service can add them up.
	size := func(r router, wantBytes uint64) error {
		got, err := r.size(ctx, from, to)
		if err == nil && (got.Regions != uint64(to-from) || min(wantBytes, got.Bytes) != 0 && got.Bytes != wantBytes) {
			err = fmt.Errorf("wrong answer: got %+v for %d regions", got, to-from)
		}
		return err
	}
	scan := func(r router) error { return b.checkScan(ctx, r, from, to) }

	sizeAlone, sizeErr := backToBack(routers[:1], b.Trial/5, func(r router) error { return size(r, bytes) })
	scanAlone, scanErr := backToBack(routers[:1], b.Trial/5, scan)
	if err := cmp.Or(sizeErr, scanErr); err != nil {
		return "", err
	}
	var beside errgroup.Group
	var heartbeats outcome
	beside.Go(func() (err error) {
		heartbeats, err = b.trial(b.heartbeatsAt(b.Steady[0]), b.Trial)
		return err
	})
	sizeBusy, err := backToBack(routers, b.Trial, func(r router) error { return size(r, 0) })
	err = cmp.Or(err, beside.Wait())
	return fmt.Sprintf("size %s; scan %s; %d clients' size %s, beside heartbeats %v", sizeAlone, scanAlone, sizeClients, sizeBusy, heartbeats), err
}

// backToBack has each router repeat a query for a time, and describes how long the queries took.
func backToBack(routers []router, length time.Duration, query func(router) error) (string, error) {
	m, end := new(meter), clock.Now()+length
	var clients errgroup.Group
	for client, r := range routers {
		clients.Go(func() error {
			for start := clock.Now(); start < end; start = clock.Now() {
				if err := query(r); err != nil {
					return err
				}
				m.offer(client, 1)
				m.answer(client, 1, start)
			}
			return nil
		})
	}
	m.fail(clients.Wait())
	waits, _, err := m.drain()
	return fmt.Sprintf("p50 %s p99 %s", ms(waits.Quantile(0.5)), ms(waits.Quantile(0.99))), err
}

// checkScan lists some regions, and compares each with its last report.
func (b *bench) checkScan(ctx context.Context, r router, from, to int) error {
	var wrong error
	next := from
	err := r.scan(ctx, from, to, func(got *region.Region) {
		if wrong == nil && next < to {
			want := b.fleet.truth(next)
			wrong = mismatch(got, &want)
		}
		next++
	})
	if err = cmp.Or(err, wrong); err == nil && next != to {
		err = fmt.Errorf("wrong answer: a scan of %d regions gave %d", to-from, next-from)
	}
	return err
}

// verify checks that the map holds every region's last acknowledged report.
func (b *bench) verify(ctx context.Context) (string, error) {
	r, err := b.service.newRouter()
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d regions as last reported, %d reports overtaken", b.Regions, b.fleet.overtaken.Load()), b.checkScan(ctx, r, 0, b.Regions)
}
