package monitor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

func reportAt(key string, load float64) *quarryv1.LoadReport {
	rates, keys := &quarryv1.Rates{Load: load}, [][]byte{[]byte(key)}
	return &quarryv1.LoadReport{Rates: rates, Samples: keys, Regions: []*quarryv1.HotRegion{{Id: 7, Rates: rates, SplitKeys: keys}}}
}

func TestOnlyLoadInThreeReportsHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Loads
		request := &quarryv1.GetLoadRequest{Regions: 1}
		for _, step := range []struct {
			key                 string
			load, lasting, peak float64
			splitKeys           int
		}{{"a", 50, 0, 50, 1}, {"a", 900, 0, 900, 1}, {"a", 60, 50, 900, 1}, {"b", 70, 60, 900, 0}, {"b", 80, 60, 80, 1}} {
			l.Add(1, reportAt(step.key, step.load))
			store, hot := l.Get(request).GetStores()[0], l.Get(request).GetRegions()[0]
			require.Equal(t, []float64{step.lasting, step.lasting, step.peak}, []float64{store.GetLastingLoad(), hot.GetLastingLoad(), store.GetPeakLoad()})
			require.Len(t, hot.GetSplitKeys(), step.splitKeys)
		}
		time.Sleep(memory + time.Second)
		require.Empty(t, l.Get(request).GetStores())
	})
}

func TestLoadHasLastedThoughItsRegionWasOnlyWarm(t *testing.T) {
	var l Loads
	for _, load := range []float32{40, 45} {
		l.Add(1, &quarryv1.LoadReport{Warm: &quarryv1.WarmRegions{Ids: []uint64{7}, Loads: []float32{load}}})
	}
	l.Add(1, reportAt("a", 50))
	require.InDelta(t, 40, l.Get(&quarryv1.GetLoadRequest{Regions: 1}).GetRegions()[0].GetLastingLoad(), 0)
}

func TestOnlyABusyStoreIsAskedForItsWarmRegions(t *testing.T) {
	var l Loads
	require.False(t, l.Add(1, reportAt("a", 100)))
	require.True(t, l.Add(2, reportAt("b", 200)))
	require.False(t, l.Add(1, reportAt("a", 100)))
}

func TestAStoreIsSlowFromItsSecondWordUntilAMinuteAfterItsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Loads
		const said, shown = "s.ss....", "...sss.."
		for i := range said {
			l.Add(1, &quarryv1.LoadReport{Slow: said[i] == 's'})
			require.Equal(t, shown[i] == 's', l.Get(nil).GetStores()[0].GetSlow(), i)
			time.Sleep(25 * time.Second)
		}
	})
}

func TestTheHeatMapKeepsTenMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Loads
		for i := range 100 {
			l.Add(1, reportAt("a", 100))
			l.Add(2, reportAt([]string{"b", "x"}[i/99], 300))
			time.Sleep(MomentPeriod)
			l.Remember()
		}
		moments := l.Heat([]region.Part{{Range: region.Range{End: []byte("m")}}, {Range: region.Range{Start: []byte("m")}}}).GetMoments()
		require.Len(t, moments, 60)
		require.InDeltaSlice(t, []float32{400, 0}, moments[58].GetLoads(), 1)
		require.InDeltaSlice(t, []float32{100, 300}, moments[59].GetLoads(), 1)
	})
}

func TestWrongReportsAreRefused(t *testing.T) {
	require.NoError(t, Check(nil))
	for _, report := range []*quarryv1.LoadReport{
		reportAt("a", math.NaN()), reportAt("a", math.Inf(1)), reportAt("a", -1), reportAt(string(make([]byte, 1<<16)), 1), {Samples: make([][]byte, 33)},
		{Warm: &quarryv1.WarmRegions{Ids: []uint64{1}}}, {Warm: &quarryv1.WarmRegions{Ids: []uint64{1}, Loads: []float32{-1}}},
	} {
		require.ErrorContains(t, Check(report), "report of load")
	}
}

func TestACensusCountsEachRisk(t *testing.T) {
	var stores []*quarryv1.Store
	for i, zone := range "abcdaaaa" {
		id := uint64(i + 1)
		stores = append(stores, &quarryv1.Store{Id: id, Labels: map[string]string{"zone": string(zone)}, TakesOrders: id != 6, Down: id == 6 || id == 7, Removed: id == 8})
	}
	rules := []placement.Rule{
		{Name: "five", Range: region.Range{Start: []byte("f"), End: []byte("g")}, Peers: 5},
		{Name: "spread", Range: region.Range{Start: []byte("s"), End: []byte("t")}, Spread: []string{"zone"}},
	}
	for _, test := range []struct {
		key            string
		peers, lagging []uint64
		// The counts of those that lack copies, have a last copy, have no majority, lag and break rules.
		want string
	}{
		{"a", []uint64{1, 2, 6}, nil, "00000"},
		{"a", []uint64{1, 2, 6}, []uint64{6}, "10000"},
		{"a", []uint64{1, 2}, nil, "10000"},
		{"a", []uint64{1}, nil, "11000"},
		{"a", []uint64{1, 2, 7}, []uint64{7}, "10000"},
		{"a", []uint64{1, 7, 8}, nil, "11100"},
		{"a", []uint64{1, 2, 3}, []uint64{2}, "00010"},
		{"f", []uint64{1, 2, 3}, nil, "10000"},
		{"f", []uint64{1, 2, 3, 4, 5, 6}, nil, "00001"},
		{"f, moving", []uint64{1, 2, 3, 4, 5, 6}, nil, "00000"},
		{"f, moving", []uint64{1, 2, 3, 4, 5, 6, 7}, nil, "00001"},
		{"f", []uint64{1, 2, 3, 4, 5, 6, 7}, nil, "00001"},
		{"s", []uint64{1, 2, 5}, nil, "00001"},
		{"s", []uint64{1, 2, 3, 5}, nil, "00001"},
		{"s, moving", []uint64{1, 2, 3, 5}, nil, "00000"},
		{"s, moving", []uint64{1, 2, 5}, nil, "00001"},
	} {
		var orders []*quarryv1.Order
		if strings.HasSuffix(test.key, "moving") {
			orders = append(orders, &quarryv1.Order{Region: &quarryv1.Region{Id: 2}})
		}
		c := NewCensus(stores, orders, rules)
		for range 2 {
			c.Count(&region.Span{Region: region.Region{ID: 1, Range: region.Range{End: []byte("a")}, Peers: []uint64{1, 2, 3}}})
		}
		c.Count(new(region.Span))
		c.Count(&region.Span{HeardMillis: time.Now().UnixMilli(), Region: region.Region{
			ID: 2, Range: region.Range{Start: []byte(test.key), End: []byte(test.key + "z")}, Peers: test.peers, Roles: &region.Roles{Lagging: test.lagging},
		}})
		risk, got := c.Finish(), []byte(nil)
		for _, n := range []*quarryv1.GetRiskResponse_Count{risk.GetLackingCopies(), risk.GetLastCopy(), risk.GetNoMajority(), risk.GetLagging(), risk.GetBreakingRules()} {
			got = fmt.Append(got, n.GetRegions())
		}
		require.Equal(t, test.want, string(got), "%+v", test)
		require.EqualValues(t, 2, risk.GetSilent().GetRegions())
	}
}

func TestThreePeersAreEnoughWhereADroppedRuleHasLeftMostWithFive(t *testing.T) {
	c := NewCensus([]*quarryv1.Store{{Id: 6, Removed: true}}, nil, nil)
	for id, peers := range [][]uint64{{1, 2, 3}, {1, 2, 3, 4, 5}, {2, 3, 4, 5, 6}} {
		c.Count(&region.Span{Region: region.Region{ID: uint64(id + 1), Peers: peers}})
	}
	lacking := c.Finish().GetLackingCopies()
	require.Equal(t, []uint64{1, 3}, []uint64{lacking.GetRegions(), lacking.GetExample()})
}

func TestAClaimIsAtRiskOnlyWithItsOwner(t *testing.T) {
	c := NewCensus([]*quarryv1.Store{{Id: 1, KeepsClaims: true}, {Id: 2, KeepsClaims: true}, {Id: 3, KeepsClaims: true, Removed: true}}, nil, nil)
	for id, peers := range [][]uint64{{1}, {1, 2}, {2, 1}, {1, 3}, {3, 1}} {
		c.Count(&region.Span{Region: region.Region{ID: uint64(id + 1), Leader: peers[0], Peers: peers}})
	}
	risk := c.Finish()
	for _, count := range []*quarryv1.GetRiskResponse_Count{risk.GetLackingCopies(), risk.GetLastCopy(), risk.GetNoMajority()} {
		require.Equal(t, []uint64{1, 5}, []uint64{count.GetRegions(), count.GetExample()})
	}
}

// BenchmarkLoads has 6,000 stores, each with a full report.
func BenchmarkLoads(b *testing.B) {
	var l Loads
	var report *quarryv1.LoadReport
	for store := range uint64(6000) {
		report = &quarryv1.LoadReport{Rates: &quarryv1.Rates{Load: 1000}}
		for i := range uint64(32) {
			report.Regions = append(report.Regions, &quarryv1.HotRegion{Id: 32*store + i, Rates: &quarryv1.Rates{Load: rand.Float64()}})
			report.Samples = append(report.Samples, fmt.Append(nil, rand.Uint64()))
		}
		l.Add(store, report)
	}
	for name, do := range map[string]func(){
		"add": func() { l.Add(1, report) }, "stores": func() { l.Get(nil) }, "remember": l.Remember,
		"hottest": func() { l.Get(&quarryv1.GetLoadRequest{Regions: 20}) },
		"regions": func() { l.Get(&quarryv1.GetLoadRequest{Regions: 1 << 14}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
}
