package client

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// A meter keeps from half of maxSamples to all, which puts a store's rates within 3%.
	maxSamples, maxSampleBytes = 2048, 1 << 20
	// Fewer samples of a region than leastHot may be chance, and fewer than leastToSplit say little about its keys.
	leastHot, leastToSplit = 4, 32
	splitPieces            = 8
	// bytesPerRequest is how many bytes add as much load as one request.
	bytesPerRequest = 4 << 10
)

// Meter measures a store's load, for [StoreConfig]. Tell it of each key that the store reads or writes as a region's
// leader. It keeps a random sample of those, so most calls to a busy one take no lock and write no memory.
//
// The zero Meter is ready for use, by any number of goroutines. It copies the keys that it keeps.
type Meter struct {
	// SlowAfter is how long a save may take. The default is half a second.
	SlowAfter time.Duration

	// mask has the bits that are 0 in the random number of each request that is kept.
	mask atomic.Uint32
	// The rest is written often, so it stays off mask's cache line.
	_ [64]byte

	mu       sync.Mutex
	began    time.Time
	samples  []sample
	keyBytes int
	// late is how many more saves were slow than quick. progress is when one last ended, or began with none open.
	open, late int
	progress   time.Time
}

type sample struct {
	region uint64
	key    []byte
	bytes  int
	draw   uint32
	write  bool
}

func (s sample) load() float64 { return 1 + float64(s.bytes)/bytesPerRequest }

// Read counts a read of size bytes. For a scan, give its first key.
func (m *Meter) Read(regionID uint64, key []byte, size int) { m.count(regionID, key, size, false) }

// Write counts a write of size bytes.
func (m *Meter) Write(regionID uint64, key []byte, size int) { m.count(regionID, key, size, true) }

func (m *Meter) count(regionID uint64, key []byte, size int, write bool) {
	draw := rand.Uint32()
	if draw&m.mask.Load() != 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if draw&m.mask.Load() != 0 {
		return
	}
	m.samples, m.keyBytes = append(m.samples, sample{regionID, bytes.Clone(key), max(size, 0), draw, write}), m.keyBytes+len(key)
	if len(m.samples) < maxSamples && m.keyBytes < maxSampleBytes {
		return
	}
	mask := m.mask.Load()<<1 | 1
	m.mask.Store(mask)
	m.samples, m.keyBytes = slices.DeleteFunc(m.samples, func(s sample) bool { return s.draw&mask != 0 }), 0
	for _, s := range m.samples {
		m.keyBytes += len(s.key)
	}
}

// Saving times one durable save to the store's disk, a follower's too, until done is called. The store reports
// that it is slow while most of its saves take longer than SlowAfter, or its disk hangs.
func (m *Meter) Saving() (done func()) {
	began := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open++; m.open == 1 {
		m.progress = began
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.open, m.progress = m.open-1, time.Now(); m.isLate(began) {
			m.late++
		} else {
			m.late--
		}
	}
}

func (m *Meter) isLate(since time.Time) bool {
	return time.Since(since) > cmp.Or(m.SlowAfter, time.Second/2)
}

// Report returns the load since the last report, or nil if that is under 5 seconds ago. The first call only
// starts the clock. RunStore calls it, so only a store that calls ReportStore by itself need do so.
func (m *Meter) Report() *quarryv1.LoadReport {
	m.mu.Lock()
	first, elapsed := m.began.IsZero(), time.Since(m.began)
	if elapsed < wire.LoadPeriod {
		m.mu.Unlock()
		return nil
	}
	samples, each := m.samples, (float64(m.mask.Swap(0))+1)/elapsed.Seconds()
	slow := m.late > 0 || m.open > 0 && m.isLate(m.progress)
	m.samples, m.keyBytes, m.late, m.began = nil, 0, 0, time.Now()
	m.mu.Unlock()
	if first {
		return nil
	}
	report := summarize(samples, each)
	report.Slow = slow
	return report
}

// summarize makes a report of samples, each of which stands for so many requests a second.
func summarize(samples []sample, each float64) *quarryv1.LoadReport {
	slices.SortFunc(samples, func(a, b sample) int { return bytes.Compare(a.key, b.key) })
	report, byRegion := &quarryv1.LoadReport{Rates: ratesOf(samples, each)}, map[uint64][]sample{}
	for _, s := range samples {
		byRegion[s.region] = append(byRegion[s.region], s)
	}
	report.Regions, report.Warm = rank(byRegion, each)

	// Half of a report is for keys. If they are long, only the hottest regions have any.
	room := wire.MaxLoadBytes / 2
	fit := func(keys ...[]byte) [][]byte {
		length := len(slices.Concat(keys...))
		if length > room {
			return nil
		}
		room -= length
		return keys
	}
	for _, r := range report.Regions {
		of := byRegion[r.GetId()]
		middle := quantiles(of, 1, 0.5)[0]
		same := slices.DeleteFunc(slices.Clone(of), func(s sample) bool { return !bytes.Equal(s.key, middle) })
		if load := ratesOf(same, each).GetLoad(); len(same) >= leastHot && 2*load >= r.GetRates().GetLoad() && fit(middle) != nil {
			r.HotKey, r.HotKeyLoad = middle, load
		}
		for pieces := splitPieces; pieces > 1 && len(of) >= leastToSplit && r.SplitKeys == nil; pieces /= 2 {
			// The first is the lowest key in use, and a cut there would divide nothing.
			r.SplitKeys = fit(slices.CompactFunc(quantiles(of, pieces, 0), bytes.Equal)[1:]...)
		}
	}
	for n := wire.MaxLoadItems; n > 0 && report.Samples == nil; n /= 2 {
		report.Samples = fit(quantiles(samples, n, rand.Float64())...)
	}
	return report
}

func rank(byRegion map[uint64][]sample, each float64) (hot []*quarryv1.HotRegion, warm *quarryv1.WarmRegions) {
	var all []*quarryv1.HotRegion
	var seen [leastHot]float64
	for id, of := range byRegion {
		all = append(all, &quarryv1.HotRegion{Id: id, Rates: ratesOf(of, each)})
		seen[min(len(of), leastHot-1)]++
	}
	slices.SortFunc(all, wire.HottestFirst)
	// A region that is met only a few times owes some of that to luck. This is the usual estimate of how much, by absolute discounting.
	luck, warm := seen[1]/max(seen[1]+2*seen[2], 1), new(quarryv1.WarmRegions)
	for _, r := range all {
		if n := len(byRegion[r.GetId()]); n >= leastHot && len(hot) < wire.MaxLoadItems {
			hot = append(hot, r)
		} else if len(warm.GetIds()) < wire.MaxWarmRegions {
			warm.Ids, warm.Loads = append(warm.Ids, r.GetId()), append(warm.Loads, float32(r.GetRates().GetLoad()*(1-luck/float64(n))))
		}
	}
	return hot, warm
}

func ratesOf(samples []sample, each float64) *quarryv1.Rates {
	r := new(quarryv1.Rates)
	for _, s := range samples {
		if r.Load += each * s.load(); s.write {
			r.Writes, r.WrittenBytes = r.Writes+each, r.WrittenBytes+each*float64(s.bytes)
		} else {
			r.Reads, r.ReadBytes = r.Reads+each, r.ReadBytes+each*float64(s.bytes)
		}
	}
	return r
}

// quantiles cuts sorted samples into n parts of equal load, and returns the key that lies the share offset into each.
func quantiles(samples []sample, n int, offset float64) (keys [][]byte) {
	part, passed := ratesOf(samples, 1).GetLoad()/float64(n), 0.0
	for _, s := range samples {
		for passed += s.load(); len(keys) < n && passed > (float64(len(keys))+offset)*part; {
			keys = append(keys, s.key)
		}
	}
	return keys
}
