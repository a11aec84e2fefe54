package monitor

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

const (
	// MomentPeriod is how often Remember is to be called.
	MomentPeriod = 10 * time.Second
	// MaxHeatParts is the most parts of a heat map.
	MaxHeatParts = 128

	heatMemory              = 10 * time.Minute
	momentKeys, momentBytes = 2048, 256 << 10
)

// moment is where the load lay at one time: sorted keys, each of which stands for an equal part of it. They fit
// any later cut of the keyspace, however the regions have changed.
type moment struct {
	at   time.Time
	load float64
	keys [][]byte
}

// Remember adds the present load to the heat map.
func (l *Loads) Remember() {
	m, length := moment{at: time.Now()}, 0.0
	stores := slices.DeleteFunc(l.recent(), func(s *storeLoad) bool { return m.at.Sub(s.heard) > 2*MomentPeriod })
	samples := func(yield func(key []byte, load float64)) {
		for _, s := range stores {
			for i := range s.samples.ends {
				yield(s.samples.at(i), s.loads[0]/float64(len(s.samples.ends)))
			}
		}
	}
	samples(func(key []byte, load float64) { m.load, length = m.load+load, length+load*float64(len(key)) })
	step := max(m.load/momentKeys, length/momentBytes)
	passed := step * rand.Float64()
	samples(func(key []byte, load float64) {
		for passed += load; passed > step && len(m.keys) < momentKeys; passed -= step {
			m.keys = append(m.keys, bytes.Clone(key))
		}
	})
	slices.SortFunc(m.keys, bytes.Compare)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.moments = slices.DeleteFunc(l.moments, func(old moment) bool { return m.at.Sub(old.at) >= heatMemory })
	if len(stores) > 0 {
		l.moments = append(l.moments, m)
	}
}

// Heat returns the load of each part at each moment.
func (l *Loads) Heat(parts []region.Part) *quarryv1.GetHeatResponse {
	l.mu.Lock()
	moments := slices.Clone(l.moments)
	l.mu.Unlock()
	response := new(quarryv1.GetHeatResponse)
	for _, part := range parts {
		response.Starts = append(response.Starts, part.Range.Start)
	}
	for _, m := range moments {
		loads := make([]float32, len(parts))
		for i, part := range parts {
			from, _ := slices.BinarySearchFunc(m.keys, part.Range.Start, bytes.Compare)
			for ; from < len(m.keys) && part.Range.EndsAfter(m.keys[from]); from++ {
				loads[i] += float32(m.load / float64(len(m.keys)))
			}
		}
		response.Moments = append(response.Moments, &quarryv1.GetHeatResponse_Moment{AgeMillis: time.Since(m.at).Milliseconds(), Loads: loads})
	}
	return response
}
