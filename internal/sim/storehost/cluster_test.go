package storehost

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/workload"
)

// patience bounds all the waits of one cluster together. Nothing is expected to come near it.
const patience = 4 * time.Minute

// cluster is some hosts and one replica, all in the test's process.
type cluster struct {
	t         *testing.T
	ctx       context.Context
	client    *client.Client
	configs   []Config
	hosts     []*Host
	observers []*observer
	zero      time.Time
}

// startCluster reports the initial map of a workload, which is given without its outer braces.
func startCluster(t *testing.T, fields string) *cluster {
	w, err := workload.Parse([]byte("{" + fields + "}"))
	require.NoError(t, err)
	w.Duration = 0
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, client: replicatest.Start(t, 1).Client(), hosts: make([]*Host, w.Cluster.StoreHosts)}
	first, err := c.client.AllocateIDs(ctx, uint64(w.Cluster.Regions))
	require.NoError(t, err)
	keys := keyspace.New(w, first)
	for i := range c.hosts {
		c.observers = append(c.observers, &observer{saving: map[uint64][]string{}, saved: map[string]bool{}})
		c.configs = append(c.configs, Config{
			Dir: t.TempDir(), Client: c.client, Workload: w, Keys: keys, Index: i, Feeds: true,
			Reports: c.observers[i], Writes: c.observers[i], Logger: slog.New(slog.DiscardHandler),
		})
		c.open(i)
	}
	t.Cleanup(func() {
		for _, h := range c.hosts {
			require.NoError(t, h.Close())
		}
	})
	for _, h := range c.hosts {
		require.NoError(t, h.ReportAll(ctx))
	}
	return c
}

func (c *cluster) open(i int) {
	cfg := &c.configs[i]
	var err error
	cfg.Port, err = port.Listen("127.0.0.1:0", nil)
	require.NoError(c.t, err)
	cfg.Address = cfg.Port.Address()
	c.hosts[i], err = Open(c.ctx, *cfg)
	require.NoError(c.t, err)
}

func (c *cluster) start() {
	c.zero = time.Now()
	for _, h := range c.hosts {
		h.Start(c.zero)
	}
}

// crash drops whatever a host has not saved, and starts it again at another address.
func (c *cluster) crash(i int) {
	require.NoError(c.t, c.hosts[i].Close())
	c.open(i)
	c.hosts[i].Start(c.zero)
	require.NoError(c.t, c.hosts[i].ReportAll(c.ctx))
}

func (c *cluster) until(what string, happened func() bool) {
	for !happened() {
		for _, h := range c.hosts {
			require.NoError(c.t, context.Cause(h.run.ctx))
		}
		require.NoError(c.t, c.ctx.Err(), "waiting until "+what)
		time.Sleep(pollInterval)
	}
}

func (c *cluster) work() []Work {
	total := make([]Work, len(c.configs[0].Workload.Load))
	for _, h := range c.hosts {
		for i, w := range h.Work() {
			total[i].Offered += w.Offered
			total[i].Done += w.Done
		}
	}
	return total
}

// workFor waits until each load entry has had so much more work done.
func (c *cluster) workFor(more uint64) {
	for i, before := range c.work() {
		c.until(fmt.Sprint("load entry ", i, " is done more"), func() bool {
			c.spareSwampedHosts()
			return c.work()[i].Done >= before.Done+more
		})
	}
}

// spareSwampedHosts puts off the load while far more is under way than on a machine that keeps up, or a host is a second late.
// The load does not slow by itself, so hosts that a stall has put behind would spend all their time on retries.
// Only under -race, where keeping up takes most of a core. The plain build shows that the hosts bear the whole load.
func (c *cluster) spareSwampedHosts() {
	const swamped = 500
	underWay, behind := 0, false
	for _, h := range c.hosts {
		h.run.locked(func() {
			underWay += h.run.jobs + h.writes.queues.count
			behind = behind || slices.ContainsFunc(h.generator.streams, func(s *stream) bool {
				return s.next > h.clock.resumedAt && s.next < min(s.until, time.Since(c.zero)-time.Second)
			})
		})
	}
	if !spoil.Enabled || underWay <= swamped && !behind {
		return
	}
	for _, h := range c.hosts {
		h.run.locked(func() {
			for _, s := range h.generator.streams {
				s.next = max(s.next, time.Since(c.zero)+time.Second)
			}
		})
	}
}

// endLoad has nothing more fall due, and waits until the hosts have begun all that did.
// A halt would count that as not done, if the machine had held a host up just then.
func (c *cluster) endLoad() {
	end := time.Since(c.zero)
	for _, h := range c.hosts {
		h.run.locked(func() {
			for _, s := range h.generator.streams {
				s.until = min(s.until, end)
			}
		})
	}
	for _, h := range c.hosts {
		require.NoError(c.t, h.run.await(c.ctx, func() bool {
			return !slices.ContainsFunc(h.generator.streams, func(s *stream) bool { return s.next < s.until })
		}))
	}
}

func (c *cluster) quiesce() {
	c.endLoad()
	for _, h := range c.hosts {
		h.Halt()
	}
	for atRest := false; !atRest; {
		atRest = true
		for _, h := range c.hosts {
			quiet, err := h.Drain(c.ctx)
			require.NoError(c.t, err)
			atRest = atRest && quiet
		}
	}
}

func (c *cluster) regions() (all []region.Region) {
	for _, h := range c.hosts {
		h.Regions(func(r *region.Report) { all = append(all, r.Clone()) })
	}
	slices.SortFunc(all, func(a, b region.Region) int { return slices.Compare(a.Range.Start, b.Range.Start) })
	return all
}

// requireSameMap holds the service's map, which has neither overlaps nor hidden gaps, against the hosts'.
func (c *cluster) requireSameMap() {
	var want, got []string
	for _, r := range c.regions() {
		want = append(want, fmt.Sprint(r))
	}
	for span, err := range c.client.Scan(c.ctx, region.Range{}, region.Filter{}) {
		require.NoError(c.t, err)
		got = append(got, fmt.Sprint(span.Region))
	}
	require.Equal(c.t, want, got)
}

func show(c *region.Change) string {
	return fmt.Sprintf("%x@%d=%x %t", c.Key, c.Timestamp, c.Value, c.Deleted)
}

// follow captures every change from now on. The function that it returns waits for the last, and
// requires that exactly the saved writes came, each key's in order, both live and as history.
func (c *cluster) follow() (requireSameWrites func()) {
	after, err := c.client.Timestamp(c.ctx)
	require.NoError(c.t, err)
	var mu sync.Mutex
	var faults []string
	var resolved region.Timestamp
	live, last := map[string]bool{}, map[string]region.Timestamp{}
	direct := capture.NewDirect(c.client, nil)
	c.t.Cleanup(direct.Close)
	feed := capture.New(capture.Config{Cluster: c.client, Routes: direct, Logger: c.configs[0].Logger, Output: frontier.Output{Changes: func(encoded []byte) {
		changes, _ := feedwire.ReadChanges(nil, encoded)
		mu.Lock()
		defer mu.Unlock()
		for _, change := range changes {
			if !live[show(&change)] && change.Timestamp <= max(last[string(change.Key)], resolved) {
				faults = append(faults, show(&change))
			}
			live[show(&change)], last[string(change.Key)] = true, max(change.Timestamp, last[string(change.Key)])
		}
	}}})
	feed.Start(region.Range{}, after)
	advance := func() region.Timestamp {
		now := feed.Advance()
		mu.Lock()
		defer mu.Unlock()
		resolved = max(resolved, now)
		return now
	}
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	running.Go(func() { _ = feed.Run(c.ctx) })
	running.Go(func() {
		for ; c.ctx.Err() == nil; time.Sleep(pollInterval) {
			advance()
		}
	})
	return func() {
		saved, end := map[string]bool{}, after
		for i, h := range c.hosts {
			h.run.locked(func() { maps.Copy(saved, c.observers[i].saved) })
			end = max(end, h.LastCommit())
		}
		c.until("the feed is resolved past the last write", func() bool { return advance() >= end })
		reader, history := capture.NewReader(c.client, direct, feed.Owners), map[string]bool{}
		require.NoError(c.t, reader.History(c.ctx, region.Range{}, after, end, func(change *region.Change) error {
			history[show(change)] = true
			return nil
		}))
		mu.Lock()
		defer mu.Unlock()
		require.NotEmpty(c.t, saved)
		require.Empty(c.t, faults, "changes out of order, or after their resolved timestamp")
		require.Equal(c.t, slices.Sorted(maps.Keys(saved)), slices.Sorted(maps.Keys(live)))
		require.Equal(c.t, slices.Sorted(maps.Keys(saved)), slices.Sorted(maps.Keys(history)))
	}
}

// observer keeps what one host says, over all its incarnations.
type observer struct {
	noObserver
	saving     map[uint64][]string
	saved      map[string]bool
	leaderless int

	mu       sync.Mutex
	sent     []region.Report
	verdicts [region.Superseded + 1]int
}

func (w *observer) Sending(pieces []region.Report, _ time.Time, _ bool) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent = append(w.sent, pieces...)
	return uint64(len(w.sent) - len(pieces))
}

func (w *observer) Answered(_ uint64, answers []client.Answer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range answers {
		w.verdicts[a.Verdict]++
	}
}

func (w *observer) reports() ([]region.Report, [region.Superseded + 1]int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clip(w.sent), w.verdicts
}

func (w *observer) Saving(batch uint64, count int, change func(int) region.Change) {
	for i := range count {
		w.saving[batch] = append(w.saving[batch], show(new(change(i))))
	}
}

func (w *observer) Saved(batch uint64, _ time.Time) {
	for _, change := range w.saving[batch] {
		w.saved[change] = true
	}
	delete(w.saving, batch)
}

func (w *observer) Recovered(batch uint64) {
	w.Saved(batch, time.Time{})
	clear(w.saving)
}

func (w *observer) Leaderless(region.Range, time.Time) { w.leaderless++ }
func (w *observer) Led(region.Range, time.Time)        { w.leaderless-- }
