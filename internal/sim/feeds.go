package sim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

func (r *run) setRetention() error {
	switch cluster := &r.Workload.Cluster; {
	case cluster.RetentionWait != nil:
		return r.client.SetRetentionLimits(r.ctx, cluster.Retention.Duration(), cluster.RetentionWait.Duration())
	case cluster.Retention != 0:
		return r.client.SetRetention(r.ctx, cluster.Retention.Duration())
	}
	return nil
}

// waitForFeeds waits until the feed servers are listed, and have heard from every store.
func (r *run) waitForFeeds() error {
	if len(r.Workload.Subscribers) == 0 {
		return nil
	}
	return r.timePhase("attaching feeds", r.attachFeeds)
}

func (r *run) attachFeeds(finished func(string)) error {
	ctx, cancel := context.WithTimeoutCause(r.ctx, readyWait, errors.New("gave up waiting for the feed servers"))
	defer cancel()
	r.waitForShards(ctx)
	// A server that lags by more than this at the start would spoil the first window. On a machine
	// that is too slow for it, the load starts once waiting no longer helps.
	const current = 500 * time.Millisecond
	for before := measure.Never; ; {
		lag, err := r.timeFeeds(ctx, finished)
		if err != nil || lag < current || lag >= before {
			return err
		}
		before = lag
	}
}

// timeFeeds returns how far the feed servers lag, once they are all resolved past the present moment.
func (r *run) timeFeeds(ctx context.Context, finished func(string)) (time.Duration, error) {
	var began region.Timestamp
	for {
		servers, err := r.feedServers(ctx)
		if now, timeErr := r.client.Timestamp(ctx); timeErr == nil {
			began = cmp.Or(began, now)
			for address, at := range servers {
				if at >= began {
					finished(address)
				}
			}
			resolved := slices.Collect(maps.Values(servers))
			if len(resolved) >= max(len(r.crew.feeds), 1) && slices.Min(resolved) >= began {
				return now.Time().Sub(slices.Min(resolved).Time()), nil
			}
		}
		if !r.sleepUntil(ctx, r.clock.Now()+probePause) {
			return 0, errors.Join(context.Cause(ctx), err)
		}
	}
}

// waitForShards gives each feed server a few seconds to get a shard. A map of few regions may have none for it.
func (r *run) waitForShards(ctx context.Context) {
	const patience = 5 * time.Second
	for giveUp := r.clock.Now() + patience; r.clock.Now() < giveUp && r.sleepUntil(ctx, r.clock.Now()+probePause); {
		holders := map[string]bool{}
		directory, _ := r.client.FeedDirectory(ctx) // Without it there are no holders.
		for _, shard := range directory.GetShards().GetShards() {
			holders[shard.GetServer()] = true
		}
		if len(holders) >= len(r.crew.feeds) {
			return
		}
	}
}

// feedServers returns the resolved timestamp of each feed server that answers. Those of an earlier
// run stay listed for a while.
func (r *run) feedServers(ctx context.Context) (map[string]region.Timestamp, error) {
	resolved := map[string]region.Timestamp{}
	listed, err := r.client.FeedServers(ctx)
	for _, address := range listed {
		if at, err := r.resolvedAt(ctx, address); err == nil {
			resolved[address] = at
		}
	}
	return resolved, err
}

func (r *run) resolvedAt(ctx context.Context, feedServer string) (region.Timestamp, error) {
	conn, err := dial.GRPC(feedServer, r.TLS, security.Feed)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	feed := quarryv1.NewFeedServiceClient(conn)
	if r.keys != nil && r.Workload.HasSickStores() {
		// Sick stores serve no feeds, so the whole keyspace never resolves.
		return firstResolved(ctx, feed, r.keys.SpanRange(workload.Everything))
	}
	status, err := feed.FeedStatus(ctx, &quarryv1.FeedStatusRequest{})
	return region.Timestamp(status.GetResolved()), err
}

func firstResolved(ctx context.Context, feed quarryv1.FeedServiceClient, keys region.Range) (region.Timestamp, error) {
	stream, err := feed.Subscribe(ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys)})
	var message *quarryv1.SubscribeResponse
	for err == nil && message.GetResolved() == 0 {
		message, err = stream.Recv()
	}
	return region.Timestamp(message.GetResolved()), err
}

// checkFeeds drains the subscribers, and has each load worker check its own.
func (r *run) checkFeeds(lastCommit region.Timestamp) {
	if len(r.Workload.Subscribers) == 0 {
		return
	}
	c, end := r.checker, r.result.Schedule.Load.To
	order := worker.DrainOrder{LastCommit: lastCommit, Patience: drainWait}
	if limit := r.Workload.Limits.Drain; limit != nil {
		order.Patience = max(drainWait, 2*workload.Seconds(*limit).Duration())
	}
	// Reading the journals takes longer the longer the load was.
	ctx, cancel := withPatience(r.ctx, order.Patience+r.patience()+r.Workload.Duration.Duration())
	defer cancel()
	drained := end
	if err := ask(ctx, c, r.crew.loads, "Drain", func(*process) any { return order }, func(at *time.Duration) { drained = max(drained, *at) }); err != nil {
		r.notef("%v", err)
		drained = measure.Never
	}
	r.record(func(result *report.Run) {
		result.Drain = drained
		if drained != measure.Never {
			result.Drain -= end
		}
	})
	err := ask(ctx, c, r.crew.loads, "CheckFeeds", func(p *process) any {
		var journals []worker.Journal
		for _, h := range r.crew.hosts {
			journals = append(journals, worker.Journal{Address: h.address, Ahead: time.Duration(h.wallAhead.Load() - p.wallAhead.Load())})
		}
		return journals
	}, func(sheet *measure.Sheet) { c.locked(func() { c.sheet.Merge(sheet) }) })
	if err == nil && !r.crew.whole() {
		err = errIncomplete
	}
	if err != nil {
		for _, counter := range report.FeedFaults {
			r.skip(err, string(counter))
		}
	}
}
