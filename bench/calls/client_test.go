package calls

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// pipelined is how many requests are sent without waiting for an answer.
const pipelined = 1000

var errEnough = errors.New("enough")

func (f *fixture) clientReads() []call {
	ctx, c, slot := f.tb.Context(), f.Client, f.spread(0)
	key, id := f.key(slot), f.keys.ID(slot)
	queries := make([]region.Query, region.MaxBatch)
	for i := range queries {
		queries[i].Key = f.key(f.spread(i))
	}
	cache := c.NewRouteCache(ctx, 1000)
	cached := func() error {
		r, err := cache.Locate(ctx, key)
		return same(cmp.Or(r, new(region.Region)).ID, id, err)
	}
	calls := []call{
		timed("client/New+Locate", func() error {
			fresh, err := client.New(client.Config{Endpoints: f.Endpoints()})
			if err != nil {
				return err
			}
			defer fresh.Close()
			span, err := fresh.Locate(ctx, key)
			return same(span.ID, id, err)
		}),
		timed("client/Locate", func() error { span, err := c.Locate(ctx, key); return same(span.ID, id, err) }),
		timed("client/Previous", func() error { span, err := c.Previous(ctx, key); return same(span.ID, id-1, err) }),
		timed("client/RegionByID", func() error { span, err := c.RegionByID(ctx, id); return same(span.Bytes, f.keys.Bytes(slot), err) }),
		timed("client/Lookup/16384", func() error {
			spans, err := c.Lookup(ctx, queries)
			for i := range spans {
				err = same(spans[i].ID, f.keys.ID(f.spread(i)), err)
			}
			return same(len(spans), len(queries), err)
		}),
		timed("client/LookupFunc/1000", func() error {
			return all(pipelined, func(i int, done chan<- error) {
				c.LookupFunc(ctx, queries[i:i+1], func(spans []region.Span, err error) {
					done <- same(len(spans) == 1 && spans[0].ID == f.keys.ID(f.spread(i)), true, err)
				})
			})
		}),
		timed("client/RouteCache/miss", func() error { cache.Forget(key); return cached() }),
		timed("client/RouteCache/hit", cached),
		timed("client/RouteCache/Address", func() error { address, err := cache.Address(ctx, 1); return same(address != "", true, err) }),
		timed("client/Scan/all", func() error { return f.scan(region.Filter{}, f.regions) }),
		timed("client/Scan/store", func() error { return f.scan(region.Filter{Store: 1}, f.held) }),
		timed("client/Scan/gaps", func() error { return f.scan(region.Filter{Gaps: true}, 0) }),
		timed("client/WatchMap/all", func() error { return f.watchMap(client.MapWatch{}, f.regions) }),
		timed("client/WatchMap/changes", func() error { return f.watchMap(client.MapWatch{ChangesOnly: true}, 0) }),
		timed("client/Size/one", func() error {
			size, err := c.Size(ctx, f.keys.Range(slot, slot+1))
			return same(size.Bytes, f.keys.Bytes(slot), err)
		}),
		timed("client/Size/all", func() error { size, err := c.Size(ctx, region.Range{}); return same(size.Bytes, f.bytes, err) }),
		timed("client/SizeFunc/1000", func() error {
			return all(pipelined, func(_ int, done chan<- error) {
				c.SizeFunc(ctx, region.Range{}, func(size region.Size, err error) { done <- same(size.Bytes, f.bytes, err) })
			})
		}),
		timed("client/StoreTotals", func() error {
			totals, _, err := c.StoreTotals(ctx)
			return same(sum(totals, func(t region.StoreTotal) uint64 { return t.LeaderBytes }), f.bytes, err)
		}),
		timed("client/Stores", func() error { stores, err := c.Stores(ctx); return same(len(stores), f.stores, err) }),
		timed("client/Status", func() error { s, err := c.Status(ctx, f.leader.Addr); return same(int(s.GetRegions()), f.regions, err) }),
		timed("client/FeedServers", func() error { listed, err := c.FeedServers(ctx); return same(len(listed), 1, err) }),
		timed("client/Subscriptions", func() error { listed, err := c.Subscriptions(ctx); return same(len(listed), f.subscriptions, err) }),
		timed("client/Retention", func() error { _, window, err := c.Retention(ctx); return same(window, 10*time.Minute, err) }),
		timed("client/Subscribe/one", func() error { return f.subscribe(f.keys.Range(slot, slot+1)) }),
		timed("client/Subscribe/all", func() error { return f.subscribe(region.Range{}) }),
		timed("client/Backup", func() error {
			var file bytes.Buffer
			err := c.Backup(ctx, &file)
			return same(file.Len() > f.regions, true, err)
		}),
	}
	for _, n := range []int{1, region.MaxBatch} {
		calls = append(calls, timed(fmt.Sprint("client/ScanPage/", n), func() error {
			page, err := c.ScanPage(ctx, region.Range{}, region.Filter{}, n)
			return same(len(page.Spans) > 0 && page.Spans[len(page.Spans)-1].ID == f.keys.ID(len(page.Spans)-1), true, err)
		}))
	}
	for _, n := range []int{2, region.MaxParts} {
		calls = append(calls, timed(fmt.Sprint("client/Cut/", n), func() error {
			parts, _, err := c.Cut(ctx, region.Range{}, n)
			return same(sum(parts, func(p region.Part) uint64 { return p.Bytes }), f.bytes, err)
		}))
	}
	return calls
}

func sum[T any](items []T, value func(T) uint64) (total uint64) {
	for _, item := range items {
		total += value(item)
	}
	return total
}

// all starts n requests, and then waits for them.
func all(n int, start func(i int, done chan<- error)) (err error) {
	done := make(chan error, n)
	for i := range n {
		start(i, done)
	}
	for range n {
		err = cmp.Or(err, <-done)
	}
	return err
}

func (f *fixture) scan(filter region.Filter, want int) error {
	count := 0
	for _, err := range f.Client.Scan(f.tb.Context(), region.Range{}, filter) {
		count++
		if err != nil {
			return err
		}
	}
	return same(count, want, nil)
}

// watchMap watches up to the first position from which it could resume.
func (f *fixture) watchMap(from client.MapWatch, want int) error {
	count := 0
	err := f.Client.WatchMap(f.tb.Context(), from, func(update client.MapUpdate) error {
		count += len(update.Regions)
		if update.Position != 0 {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return same(count, want, nil)
	}
	return err
}

// subscribe waits for a new feed's first resolved timestamp.
func (f *fixture) subscribe(keys region.Range) error {
	feed, err := f.Client.Subscribe(f.tb.Context(), client.SubscribeOptions{Range: keys})
	if err != nil {
		return err
	}
	batch, err := feed.Next()
	return errors.Join(same(batch.Resolved >= feed.After(), true, err), feed.Close())
}

func (f *fixture) clientWrites() []call {
	ctx, c := f.tb.Context(), f.Client
	var last uint64
	rises := func(first uint64, err error) error {
		defer func() { last = first }()
		return same(first > last, true, err)
	}
	named := client.NamedSubscription{Name: "timed"}
	save := func() error { saved, err := c.SaveSubscription(ctx, named); return same(saved.Name, named.Name, err) }
	var resumed client.NamedSubscription
	resume := func() (err error) {
		if err = save(); err == nil {
			resumed, err = c.ResumeSubscription(ctx, named.Name)
		}
		return err
	}
	calls := []call{
		timed("client/AllocateIDs/1", func() error { return rises(c.AllocateIDs(ctx, 1)) }),
		timed("client/AllocateIDs/2^32", func() error { return rises(c.AllocateIDs(ctx, region.MaxIDs)) }),
		timed("client/Timestamp", func() error { ts, err := c.Timestamp(ctx); return rises(uint64(ts), err) }),
		timed("client/Timestamps/2^18", func() error { ts, err := c.Timestamps(ctx, region.MaxTimestamps); return rises(uint64(ts), err) }),
		timed("client/RegisterStore", func() error { return c.RegisterStore(ctx, client.Store{ID: 1 << 20, Address: "127.0.0.1:1"}) }),
		timed("client/RegisterFeedServer", func() error { return c.RegisterFeedServer(ctx, f.feed.Addr) }),
		timed("client/SetRetention", func() error { return c.SetRetention(ctx, 10*time.Minute) }),
		timed("client/SaveSubscription", save),
		{"client/RenewSubscription", resume, func() error { _, err := c.RenewSubscription(ctx, resumed); return err }},
		{"client/DropSubscription", save, func() error { return c.DropSubscription(ctx, named.Name) }},
	}

	answers := make(chan error, region.MaxBatch)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, a := range batch {
			answers <- same(a.Verdict, region.Saved, a.Err)
		}
	}})
	saved := func(reports []region.Report, err error) error {
		for i := 0; i < len(reports) && err == nil; i++ {
			err = <-answers
		}
		return err
	}
	for _, n := range []int{1, region.MaxBatch} {
		var reports []region.Report
		next := func(raise uint64) func() error {
			return func() (err error) {
				reports, err = f.firstReports(n, raise)
				return err
			}
		}
		calls = append(calls, call{fmt.Sprint("client/Heartbeat/", n), next(0), func() (err error) {
			for i := range reports {
				err = cmp.Or(err, reporter.Heartbeat(&reports[i], 0))
			}
			reporter.Flush()
			return saved(reports, err)
		}}, call{fmt.Sprint("client/Announce/", n), next(1), func() error { return saved(reports, reporter.Announce(reports, 0)) }})
	}
	return calls
}

// firstReports returns new reports of up to n of the map's first regions, with their versions raised by so much.
func (f *fixture) firstReports(n int, raise uint64) (reports []region.Report, err error) {
	for span, err := range f.Client.Scan(f.tb.Context(), f.keys.Range(0, min(n, f.regions)), region.Filter{}) {
		if err != nil {
			return nil, err
		}
		report := region.Report{Region: span.Clone(), Counter: uint64(time.Now().UnixMicro())}
		report.Epoch.Version += raise
		reports = append(reports, report)
	}
	return reports, nil
}
