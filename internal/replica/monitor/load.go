// Package monitor holds what the leader observes and does not save: the stores' load, and a census of the regions
// that are at risk. Nothing here takes a lock that applying needs.
//
// Loads may be called concurrently. Reports and answers share memory, so neither may be changed.
package monitor

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// memory is how long a store's last report counts, and how long it stays slow.
	memory      = time.Minute
	maxRate     = 1e15
	answerBytes = 2 << 20
	// warmStores is how many of the busiest stores have their warm regions in an answer.
	warmStores = 64
	// busyAt is the multiple of the mean to which a planner cools a store.
	busyAt = 1.1
)

// Loads has each store's last reports. The zero value is ready for use.
type Loads struct {
	mu      sync.Mutex
	stores  map[uint64]*storeLoad
	moments []moment
	// total is the sum of the stores' last loads.
	total float64
}

// storeLoad is replaced, never changed. It has few pointers, so that thousands cost the garbage collector little.
type storeLoad struct {
	id    uint64
	rates *quarryv1.Rates
	// loads are those of the last three reports, the newest first.
	loads lastThree
	// named has the hot and then the warm regions of the last two.
	named [2]*quarryv1.WarmRegions
	// regions has the hot ones, encoded. shifting marks those whose load has left the keys that it had before, so that a split would not divide it.
	regions, samples packed
	shifting         [wire.MaxLoadItems]bool
	saidSlow         bool
	// The last report covers the time from began to heard.
	began, heard, slowAt time.Time
}

// packed is a list of byte strings in one.
type packed struct {
	data []byte
	ends []int
}

func pack(items [][]byte) packed {
	p, end := packed{data: slices.Concat(items...)}, 0
	for _, item := range items {
		end += len(item)
		p.ends = append(p.ends, end)
	}
	return p
}

func (p packed) at(i int) []byte {
	if i == 0 {
		return p.data[:p.ends[0]]
	}
	return p.data[p.ends[i-1]:p.ends[i]]
}

type lastThree [3]float64

func (l lastThree) then(load float64) lastThree { return lastThree{load, l[0], l[1]} }

// Check says why a report, which may be nil, cannot be added.
func Check(report *quarryv1.LoadReport) error {
	if max(len(report.GetRegions()), len(report.GetSamples())) > wire.MaxLoadItems || proto.Size(report) > wire.MaxLoadBytes {
		return refusal.Invalid.Because("a report of load has at most %d regions, as many samples, and %d bytes", wire.MaxLoadItems, wire.MaxLoadBytes)
	}
	warm := report.GetWarm()
	if len(warm.GetIds()) > wire.MaxWarmRegions || len(warm.GetIds()) != len(warm.GetLoads()) {
		return refusal.Invalid.Because("a report of load has at most %d warm regions, and a load for each", wire.MaxWarmRegions)
	}
	wrong := func(r *quarryv1.HotRegion) bool {
		of := r.GetRates()
		rates := []float64{of.GetReads(), of.GetWrites(), of.GetReadBytes(), of.GetWrittenBytes(), of.GetLoad(), r.GetHotKeyLoad()}
		return slices.ContainsFunc(rates, isNoRate)
	}
	if wrong(&quarryv1.HotRegion{Rates: report.GetRates()}) || slices.ContainsFunc(report.GetRegions(), wrong) || slices.ContainsFunc(warm.GetLoads(), isNoRate) {
		return refusal.Invalid.Because("each rate in a report of load is a number from 0 to %g", maxRate)
	}
	return nil
}

func isNoRate[F float32 | float64](rate F) bool { return cmp.Less(rate, 0) || rate > maxRate }

// Add takes over a report that has been checked, from a registered store. It says whether the store is busier than most.
func (l *Loads) Add(store uint64, report *quarryv1.LoadReport) (busy bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, last := time.Now(), l.stores[store]
	if last == nil {
		last = &storeLoad{heard: now.Add(-memory)}
	}
	s := &storeLoad{
		id: store, rates: report.GetRates(), loads: last.loads.then(report.GetRates().GetLoad()), samples: pack(report.GetSamples()),
		saidSlow: report.GetSlow(), began: last.heard, heard: now, slowAt: last.slowAt,
	}
	if s.saidSlow && last.saidSlow {
		s.slowAt = now
	}
	s.takeRegions(report, last)
	if l.stores == nil {
		l.stores = map[uint64]*storeLoad{}
	}
	l.stores[store], l.total = s, l.total+s.loads[0]-last.loads[0]
	return slices.Max(s.loads[:]) > busyAt*l.total/float64(len(l.stores))
}

func (s *storeLoad) takeRegions(report *quarryv1.LoadReport, last *storeLoad) {
	var encoded [][]byte
	named := new(quarryv1.WarmRegions)
	for i, r := range report.GetRegions() {
		r.Store, r.LastingLoad = s.id, min(r.GetRates().GetLoad(), loadIn(last.named[0], r.GetId()), loadIn(last.named[1], r.GetId()))
		if at := slices.Index(last.named[0].GetIds()[:len(last.regions.ends)], r.GetId()); at >= 0 && len(r.GetSplitKeys()) > 0 {
			earlier := last.region(at).GetSplitKeys()
			s.shifting[i] = allBefore(r.GetSplitKeys(), earlier) || allBefore(earlier, r.GetSplitKeys())
		}
		data, _ := proto.Marshal(r) // What was decoded can be encoded.
		encoded, named.Ids, named.Loads = append(encoded, data), append(named.Ids, r.GetId()), append(named.Loads, float32(r.GetRates().GetLoad()))
	}
	proto.Merge(named, report.GetWarm())
	s.regions, s.named = pack(encoded), [...]*quarryv1.WarmRegions{named, last.named[0]}
}

func (s *storeLoad) region(i int) *quarryv1.HotRegion {
	r := new(quarryv1.HotRegion)
	_ = proto.Unmarshal(s.regions.at(i), r) // It was encoded here.
	return r
}

func loadIn(named *quarryv1.WarmRegions, id uint64) float64 {
	if at := slices.Index(named.GetIds(), id); at >= 0 {
		return float64(named.GetLoads()[at])
	}
	return 0
}

func allBefore(a, b [][]byte) bool {
	return len(a) > 0 && len(b) > 0 && bytes.Compare(a[len(a)-1], b[0]) < 0
}

// recent forgets the stores that have stopped reporting, and returns the others.
func (l *Loads) recent() []*storeLoad {
	l.mu.Lock()
	defer l.mu.Unlock()
	since := time.Now().Add(-memory)
	maps.DeleteFunc(l.stores, func(_ uint64, s *storeLoad) bool { return s.heard.Before(since) })
	l.total = 0
	for _, s := range l.stores {
		l.total += s.loads[0]
	}
	return slices.Collect(maps.Values(l.stores))
}

// Get answers a request that names no ranges.
func (l *Loads) Get(request *quarryv1.GetLoadRequest) *quarryv1.GetLoadResponse {
	return l.GetAmong(request, func(uint64) bool { return true })
}

// GetAmong is Get for only the regions that are wanted.
func (l *Loads) GetAmong(request *quarryv1.GetLoadRequest, wanted func(id uint64) bool) *quarryv1.GetLoadResponse {
	stores, response := l.recent(), new(quarryv1.GetLoadResponse)
	slices.SortFunc(stores, func(a, b *storeLoad) int { return cmp.Or(cmp.Compare(b.loads[0], a.loads[0]), cmp.Compare(a.id, b.id)) })
	for rank, s := range stores {
		load := &quarryv1.StoreLoad{
			Store: s.id, Rates: s.rates, LastingLoad: slices.Min(s.loads[:]), PeakLoad: slices.Max(s.loads[:]),
			Slow: time.Since(s.slowAt) <= memory, AgeMillis: time.Since(s.began).Milliseconds(),
		}
		if hot := len(s.regions.ends); request.GetWarm() && rank < warmStores {
			load.Warm = &quarryv1.WarmRegions{Ids: s.named[0].GetIds()[hot:], Loads: s.named[0].GetLoads()[hot:]}
		}
		response.Stores = append(response.Stores, load)
	}
	slices.SortFunc(response.GetStores(), func(a, b *quarryv1.StoreLoad) int { return cmp.Compare(a.GetStore(), b.GetStore()) })
	if n := int(min(request.GetRegions(), region.MaxBatch)); n > 0 {
		response.Regions = hottest(slices.DeleteFunc(stores, func(s *storeLoad) bool { return cmp.Or(request.GetStore(), s.id) != s.id }), n, wanted)
	}
	return response
}

func hottest(stores []*storeLoad, n int, wanted func(id uint64) bool) (regions []*quarryv1.HotRegion) {
	type candidate struct {
		load         float32
		store, index int32
	}
	var best []candidate
	var least float32
	trim := func() {
		if slices.SortFunc(best, func(a, b candidate) int { return cmp.Compare(b.load, a.load) }); len(best) > n {
			best, least = best[:n], best[n-1].load
		}
	}
	for at, s := range stores {
		for i, load := range s.named[0].GetLoads()[:len(s.regions.ends)] {
			if load > least && wanted(s.named[0].GetIds()[i]) {
				best = append(best, candidate{load, int32(at), int32(i)})
			}
		}
		if len(best) >= 2*n {
			trim()
		}
	}
	trim()
	room := answerBytes
	for _, c := range best {
		s, i := stores[c.store], int(c.index)
		if room -= len(s.regions.at(i)); room < 0 {
			break
		}
		if regions = append(regions, s.region(i)); s.shifting[i] {
			regions[len(regions)-1].SplitKeys = nil
		}
	}
	return regions
}
