// Package monitor holds what a replica observes and does not save: the stores' load, which only the leader hears of, and
// a census of the regions that are at risk. Nothing here takes a lock that applying needs.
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
)

const (
	// memory is how long a store's last report counts, and how long it stays slow.
	memory      = time.Minute
	maxRate     = 1e15
	answerBytes = 2 << 20
)

// Loads has each store's last reports. The zero value is ready for use.
type Loads struct {
	mu      sync.Mutex
	stores  map[uint64]*storeLoad
	moments []moment
}

// storeLoad is replaced, never changed.
type storeLoad struct {
	id uint64
	// report is the last, and loads are those of the last three, the newest first.
	report  *quarryv1.LoadReport
	loads   lastThree
	regions []regionLoad
	// The last report covers the time from began to heard.
	began, heard, slowAt time.Time
}

// regionLoad goes with the report's region at the same index.
type regionLoad struct {
	loads lastThree
	// shifting says that the load has left the keys that it had in the report before, so a split would not divide it.
	shifting bool
}

type lastThree [3]float64

func (l lastThree) then(load float64) lastThree { return lastThree{load, l[0], l[1]} }

// Check says why a report, which may be nil, cannot be added.
func Check(report *quarryv1.LoadReport) error {
	if max(len(report.GetRegions()), len(report.GetSamples())) > wire.MaxLoadItems || proto.Size(report) > wire.MaxLoadBytes {
		return refusal.Invalid.Because("a report of load has at most %d regions, as many samples, and %d bytes", wire.MaxLoadItems, wire.MaxLoadBytes)
	}
	wrong := func(r *quarryv1.HotRegion) bool {
		of := r.GetRates()
		rates := []float64{of.GetReads(), of.GetWrites(), of.GetReadBytes(), of.GetWrittenBytes(), of.GetLoad(), r.GetHotKeyLoad()}
		return slices.ContainsFunc(rates, func(rate float64) bool { return cmp.Less(rate, 0) || rate > maxRate })
	}
	if wrong(&quarryv1.HotRegion{Rates: report.GetRates()}) || slices.ContainsFunc(report.GetRegions(), wrong) {
		return refusal.Invalid.Because("each rate in a report of load is a number from 0 to %g", maxRate)
	}
	return nil
}

// Add takes a report that has been checked, from a registered store.
func (l *Loads) Add(store uint64, report *quarryv1.LoadReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, last := time.Now(), l.stores[store]
	if last == nil || now.Sub(last.heard) > memory {
		last = &storeLoad{heard: now.Add(-memory)}
	}
	s := &storeLoad{id: store, report: report, loads: last.loads.then(report.GetRates().GetLoad()), began: last.heard, heard: now, slowAt: last.slowAt}
	if report.GetSlow() && last.report.GetSlow() {
		s.slowAt = now
	}
	s.regions = make([]regionLoad, len(report.GetRegions()))
	for i, r := range report.GetRegions() {
		earlier := last.report.GetRegions()
		if at := slices.IndexFunc(earlier, func(e *quarryv1.HotRegion) bool { return e.GetId() == r.GetId() }); at >= 0 {
			a, b := r.GetSplitKeys(), earlier[at].GetSplitKeys()
			s.regions[i] = regionLoad{loads: last.regions[at].loads, shifting: allBefore(a, b) || allBefore(b, a)}
		}
		s.regions[i].loads = s.regions[i].loads.then(r.GetRates().GetLoad())
	}
	if l.stores == nil {
		l.stores = map[uint64]*storeLoad{}
	}
	l.stores[store] = s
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
	return slices.Collect(maps.Values(l.stores))
}

// Get answers a request.
func (l *Loads) Get(request *quarryv1.GetLoadRequest) *quarryv1.GetLoadResponse {
	type candidate struct {
		load         float64
		store, index int32
	}
	var candidates []candidate
	stores, response := l.recent(), new(quarryv1.GetLoadResponse)
	slices.SortFunc(stores, func(a, b *storeLoad) int { return cmp.Compare(a.id, b.id) })
	for at, s := range stores {
		response.Stores = append(response.Stores, &quarryv1.StoreLoad{
			Store: s.id, Rates: s.report.GetRates(), LastingLoad: slices.Min(s.loads[:]), PeakLoad: slices.Max(s.loads[:]),
			Slow: time.Since(s.slowAt) <= memory, AgeMillis: time.Since(s.began).Milliseconds(),
		})
		if request.GetRegions() > 0 && cmp.Or(request.GetStore(), s.id) == s.id {
			for i, r := range s.regions {
				candidates = append(candidates, candidate{r.loads[0], int32(at), int32(i)})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.load, a.load) })
	room := answerBytes
	for _, c := range candidates[:min(uint32(len(candidates)), request.GetRegions())] {
		s := stores[c.store]
		r, history := s.report.GetRegions()[c.index], s.regions[c.index]
		listed := &quarryv1.HotRegion{
			Id: r.GetId(), Rates: r.GetRates(), HotKey: r.GetHotKey(), HotKeyLoad: r.GetHotKeyLoad(), Store: s.id, LastingLoad: slices.Min(history.loads[:]),
		}
		if !history.shifting {
			listed.SplitKeys = r.GetSplitKeys()
		}
		if room -= proto.Size(listed); room < 0 {
			break
		}
		response.Regions = append(response.Regions, listed)
	}
	return response
}
