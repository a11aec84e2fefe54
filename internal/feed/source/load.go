package source

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
)

// loadSampleKeys is the size of the sample that places the shards.
const loadSampleKeys = 4096

// WriteSample is an even sample of the keys changed since it was last taken, at the stores that this server relays.
// What it captures is no measure: that is too little while it falls behind, and too much while it catches up.
type WriteSample struct {
	mu    sync.Mutex
	keys  [][]byte
	since time.Time
	// One change in 1<<thinning is sampled, and skip is how many to pass over before the next.
	thinning, skip int
}

// Add samples a store's encoded events.
func (w *WriteSample) Add(events []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var change storewire.Event
	for size := change.Read(events); size > 0; size = change.Read(events) {
		if events = events[size:]; change.Kind != storewire.Commit {
			continue
		}
		if w.skip--; w.skip >= 0 {
			continue
		}
		w.keys = append(w.keys, bytes.Clone(change.Key[:min(len(change.Key), shard.MaxBoundaryBytes)]))
		if len(w.keys) == loadSampleKeys {
			w.keys = slices.DeleteFunc(w.keys, func([]byte) bool { return rand.IntN(2) == 0 })
			w.thinning++
		}
		w.skip = rand.IntN(2<<w.thinning - 1)
	}
}

// load returns the rate of changes, and starts another sample.
func (w *WriteSample) load() *quarryv1.KeyLoad {
	w.mu.Lock()
	sample, each, over := w.keys, float64(int(1)<<w.thinning), time.Since(w.since)
	w.keys, w.since, w.thinning, w.skip = nil, time.Now(), 0, 0
	w.mu.Unlock()
	slices.SortFunc(sample, bytes.Compare)
	return keyLoad(sample, each/over.Seconds())
}

// subscriptionLoad returns the subscriptions that go where their keys are held, and the count of all.
// One that covers a whole shard costs the same wherever the boundaries are.
func subscriptionLoad(spans []*Span, v *View) (narrow *quarryv1.KeyLoad, all uint32) {
	var starts [][]byte
	shards := v.Directory.GetShards().GetShards()
	for _, sp := range spans {
		users := sp.users.Load()
		all += uint32(users)
		for len(shards) > 0 && bytes.Compare(shards[0].GetRange().GetStart(), sp.Keys.Start) < 0 {
			shards = shards[1:]
		}
		if len(shards) == 0 || len(sp.Keys.End) > 0 && wire.RangeFromProto(shards[0].GetRange()).EndsAfter(sp.Keys.End) {
			start := sp.Keys.Start[:min(len(sp.Keys.Start), shard.MaxBoundaryBytes)]
			starts = append(starts, slices.Repeat([][]byte{start}, int(users))...)
		}
	}
	return keyLoad(starts, 1), all
}

func stretchLoad(capture Capture, keys region.Range) *quarryv1.KeyLoad {
	total, starts := capture.Stretches(keys, shard.MaxQuantiles)
	for i, start := range starts {
		starts[i] = start[:min(len(start), shard.MaxBoundaryBytes)]
	}
	return &quarryv1.KeyLoad{Total: float64(total), Quantiles: starts}
}

// keyLoad describes sorted keys that each stand for the same load. All servers sample the same writes, so each
// begins its quantiles by chance, and together they are that much finer.
func keyLoad(keys [][]byte, each float64) *quarryv1.KeyLoad {
	load, n := &quarryv1.KeyLoad{Total: each * float64(len(keys))}, min(len(keys), shard.MaxQuantiles)
	offset := rand.IntN(max(len(keys), 1))
	for i := range n {
		load.Quantiles = append(load.Quantiles, keys[(offset+i*len(keys))/n])
	}
	return load
}
