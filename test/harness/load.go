package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const LoadStore = 1

// Load is one store and one router. Each region is reported twice, announced and then resized, and
// never again, so that no later heartbeat can cover up a lost one.
type Load struct {
	t      *testing.T
	Client *client.Client
	Stop   func()

	mu sync.Mutex
	// acknowledged holds the last acknowledged size of each region; IDs start at 1.
	acknowledged map[uint64]uint64
	lookups      int
	problems     []error
}

func keyOf(id uint64) []byte { return fmt.Appendf(nil, "k%08d", id) }

// reportOf is a region's first or second report. The size is the report's number.
func reportOf(id, number uint64) region.Report {
	return region.Report{Counter: number, Region: region.Region{
		ID: id, Range: region.Range{Start: keyOf(id), End: keyOf(id + 1)}, Epoch: region.Epoch{Version: 1, ConfVer: 1},
		Leader: LoadStore, Term: 1, Peers: []uint64{LoadStore}, Bytes: number,
	}}
}

func (c *Rig) NewClient(endpoints ...string) *client.Client {
	c.T.Helper()
	made, err := client.New(client.Config{Endpoints: endpoints, OnlyEndpoints: len(endpoints) == 1, TLS: c.TLS, Timeout: Patience})
	require.NoError(c.T, err)
	c.T.Cleanup(made.Close)
	return made
}

func (c *Rig) StartLoad() *Load {
	c.T.Helper()
	l := &Load{t: c.T, Client: c.NewClient(c.Endpoints()...), acknowledged: map[uint64]uint64{}}
	require.NoError(c.T, l.Client.RegisterStore(c.T.Context(), client.Store{ID: LoadStore, Address: "127.0.0.1:1"}))
	ctx, cancel := context.WithCancel(c.T.Context())
	var running sync.WaitGroup
	running.Go(func() { l.report(ctx) })
	running.Go(func() { l.route(ctx) })
	l.Stop = func() { cancel(); running.Wait() }
	c.T.Cleanup(l.Stop)
	l.WaitForProgress()
	return l
}

func Every(ctx context.Context, period time.Duration, step func()) {
	for tick := time.Tick(period); ctx.Err() == nil; <-tick {
		step()
	}
}

func (l *Load) report(ctx context.Context) {
	reporter := l.Client.NewReporter(client.ReporterConfig{OnAnswers: l.answered})
	defer reporter.Close()
	var id uint64
	Every(ctx, time.Millisecond, func() {
		id++
		l.note(reporter.Announce([]region.Report{reportOf(id, 1)}, id<<8|1))
		if id > 10 {
			l.note(reporter.Heartbeat(new(reportOf(id-10, 2)), (id-10)<<8|2))
		}
	})
}

func (l *Load) answered(answers []client.Answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, answer := range answers {
		id, number := answer.Tag>>8, answer.Tag&0xff
		switch {
		case answer.Verdict == region.Saved:
			l.acknowledged[id] = max(l.acknowledged[id], number)
		case answer.Verdict == region.Invalid, number == 2:
			// Only a first report can be overtaken.
			l.problems = append(l.problems, fmt.Errorf("report %d of region %d is %v: %w", number, id, answer.Verdict, answer.Err))
		}
	}
}

// route looks up one of the newest regions, and checks that the answer has what was acknowledged.
func (l *Load) route(ctx context.Context) {
	random := rand.New(rand.NewPCG(1, 1))
	Every(ctx, 2*time.Millisecond, func() {
		l.mu.Lock()
		regions := uint64(len(l.acknowledged))
		id := regions - random.Uint64N(min(regions, 20)+1)
		want := l.acknowledged[id]
		l.mu.Unlock()
		span, lookupErr := l.Client.Locate(ctx, keyOf(id))
		size, sizeErr := l.Client.Size(ctx, region.Range{})
		switch err := errors.Join(lookupErr, sizeErr); {
		case ctx.Err() != nil:
		case err != nil:
			l.note(err)
		case span.Bytes < want || size.Regions < regions:
			l.note(fmt.Errorf("region %d has size %d, not %d, or there are %d regions, not %d", id, span.Bytes, want, size.Regions, regions))
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.lookups++
	})
}

func (l *Load) note(err error) {
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.problems = append(l.problems, err)
	}
}

func (l *Load) counts() (regions, lookups int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.acknowledged), l.lookups
}

// WaitForProgress returns once the cluster has answered many more reports and lookups.
func (l *Load) WaitForProgress() {
	l.t.Helper()
	regionsBefore, lookupsBefore := l.counts()
	require.Eventually(l.t, func() bool {
		regions, lookups := l.counts()
		return regions > regionsBefore+200 && lookups > lookupsBefore+20
	}, Patience, 10*time.Millisecond)
}

// Finish stops the load, and checks that it met no error and that each replica given holds all that
// was acknowledged.
func (l *Load) Finish(c *Rig, replicas ...string) {
	l.t.Helper()
	l.Stop()
	l.mu.Lock()
	defer l.mu.Unlock()
	require.NoError(l.t, errors.Join(l.problems...))
	for _, replica := range replicas {
		held := map[uint64]uint64{}
		for _, span := range WholeMap(l.t, c.NewClient(replica)) {
			held[span.ID] = span.Bytes
		}
		for id, want := range l.acknowledged {
			require.GreaterOrEqual(l.t, held[id], want, "region %d on %s", id, replica)
		}
	}
}

func WholeMap(t *testing.T, c *client.Client) (spans []region.Span) {
	t.Helper()
	for span, err := range c.Scan(t.Context(), region.Range{}, region.Filter{}) {
		require.NoError(t, err)
		spans = append(spans, span.CloneSpan())
	}
	return spans
}

// Announce saves regions, and registers their stores.
func Announce(t *testing.T, c *client.Client, regions ...region.Region) {
	t.Helper()
	answers := make(chan client.Answer, len(regions))
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			answers <- answer
		}
	}})
	defer reporter.Close()
	for _, r := range regions {
		require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: r.Leader, Address: "127.0.0.1:1"}))
		require.NoError(t, reporter.Announce([]region.Report{{Region: r, Counter: 1}}, 0))
		select {
		case answer := <-answers:
			require.Equal(t, region.Saved, answer.Verdict, answer.Err)
		case <-time.After(Patience):
			t.Fatal("a report got no answer")
		}
	}
}

func RegionOf(id uint64, start, end string, store, bytes uint64) region.Region {
	return region.Region{
		ID: id, Range: region.Range{Start: []byte(start), End: []byte(end)}, Epoch: region.Epoch{Version: 1, ConfVer: 1},
		Leader: store, Term: 1, Peers: []uint64{store}, Bytes: bytes, Keys: 1,
	}
}
