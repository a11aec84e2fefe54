//go:build known

package cases

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// store is written on the public SDK, and holds no data. It reports a region again as soon as its feed asks.
type store struct {
	k        *cluster
	id       uint64
	feed     *storefeed.Store
	reporter *client.Reporter
	stopped  atomic.Bool
	// saved counts its reports that the map has taken.
	saved atomic.Int64

	mu sync.Mutex
	// leads is in key order, which is that of the IDs too.
	leads []region.Region
	// asked has the regions whose reports feed servers have asked for.
	asked map[uint64]bool
}

type noData struct{}

func (noData) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	return nil
}

func (noData) Contents(region.Range, region.Timestamp, func(region.Change) error) error { return nil }

func (k *cluster) store(id uint64) *store {
	s, c := &store{k: k, id: id, feed: storefeed.New(id, noData{}), asked: map[uint64]bool{}}, k.connect(true)
	server := storefeed.NewServer(k.ClusterID())
	server.Add(s.feed)
	address, err := server.Listen(k.ctx, storefeed.ListenConfig{Address: k.address()})
	must(k.t, err)
	must(k.t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: address}))
	s.reporter = c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, answer := range answers {
			if answer.Verdict == region.Saved {
				s.saved.Add(1)
			}
		}
	}})
	go func() {
		for ; k.ctx.Err() == nil; time.Sleep(storefeed.TickInterval) {
			if now, err := c.Timestamp(k.ctx); err == nil && !s.stopped.Load() {
				s.feed.Tick(now)
			}
		}
	}()
	unmapped := s.feed.Unmapped()
	go func() {
		for {
			select {
			case list := <-unmapped:
				s.reportAgain(list)
			case <-k.ctx.Done():
				return
			}
		}
	}()
	return s
}

func (s *store) reportAgain(list []region.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, keys := range list {
		i := sort.Search(len(s.leads), func(i int) bool { return s.leads[i].Range.EndsAfter(keys.Start) })
		for ; i < len(s.leads) && s.leads[i].Range.Overlaps(keys) && !s.stopped.Load(); i++ {
			s.asked[s.leads[i].ID] = true
			s.report(s.leads[i])
		}
	}
}

func (s *store) timesAsked() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.asked)
}

func (s *store) report(r region.Region) { _ = s.reporter.Announce([]region.Report{{Region: r}}, 0) }

// adopt makes the store a region's leader in its next term, and returns the region to report.
func (s *store) adopt(r region.Region) region.Region {
	r.Leader, r.Peers, r.Term, r.Epoch.ConfVer = s.id, []uint64{s.id}, r.Term+1, r.Epoch.ConfVer+1
	s.mu.Lock()
	s.leads = slices.Insert(s.leads, sort.Search(len(s.leads), func(i int) bool { return s.leads[i].ID > r.ID }), r)
	s.mu.Unlock()
	must(s.k.t, s.feed.Adopt(storefeed.Handover{Range: r.Range, Epoch: r.Epoch, Term: r.Term}))
	return r
}

func key(i int) []byte { return fmt.Appendf(nil, "table/0001/row/%015d", i) }

// tile returns regions that cover every key, and have no leader yet.
func tile(count int) []region.Region {
	all := make([]region.Region, count)
	for i := range all {
		all[i] = region.Region{ID: uint64(i + 1), Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 1}}
	}
	all[0].Range.Start, all[count-1].Range.End = nil, nil
	return all
}

// deal gives regions to stores in turn, and returns once the map has them all.
func (k *cluster) deal(regions []region.Region, stores ...*store) {
	saved := func() (total int64) {
		for _, s := range stores {
			total += s.saved.Load()
		}
		return total
	}
	before := saved()
	for i := range regions {
		s := stores[i%len(stores)]
		regions[i] = s.adopt(regions[i])
		s.report(regions[i])
	}
	eventually(k.t, "the map has the regions", func() bool { return saved() >= before+int64(len(regions)) })
}
