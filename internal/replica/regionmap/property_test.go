package regionmap

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

var seeds = flag.Uint64("seeds", 15, "how many seeds each property test runs")

var everything region.Range

// trial holds a map against the model while a world's reports reach both.
type trial struct {
	*testing.T
	rng   *rand.Rand
	world *regionmodel.World
	model *regionmodel.Model
	real  *replica
}

func forEachSeed(t *testing.T, test func(*trial)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			world := regionmodel.NewWorld(seed, []int{4, 30, 12, 150}[seed%4]).WithRoles(seed)
			test(&trial{T: t, rng: rand.New(rand.NewPCG(seed, 1)), world: world, model: regionmodel.New(), real: newReplica(t)})
		})
	}
}

func (t *trial) deliver(message regionmodel.Message) {
	t.real.now++
	require.Equal(t, t.model.Apply(message, t.real.now), t.real.deliver(message), "at position %d", t.real.position)
}

func (t *trial) checkLookups() {
	keys := t.world.Range()
	require.Equal(t, t.model.Spans(keys), t.real.spans(keys))
	all := t.model.Spans(everything)
	i := slices.IndexFunc(all, func(s region.Span) bool { return s.Range.Contains(keys.Start) })
	id := 1 + t.rng.Uint64N(2*uint64(len(all)))
	want, held := t.model.ByID(id)
	t.real.Read(func(r *Reader) {
		var span region.Span
		var queries []region.Query
		for _, at := range all {
			queries = append(queries, region.Query{Key: at.Range.Start})
		}
		answered := 0
		r.Lookup(queries, func(found *region.Span) {
			require.Equal(t, all[answered], *found)
			answered++
		})
		require.Len(t, all, answered)
		r.Lookup([]region.Query{{Key: keys.Start}}, func(found *region.Span) { require.Equal(t, all[i], *found) })
		r.Lookup([]region.Query{{By: region.BeforeKey, Key: keys.Start}}, func(found *region.Span) {
			require.Equal(t, i > 0, found != nil)
			if i > 0 {
				require.Equal(t, all[i-1], *found)
			}
		})
		require.Equal(t, held, r.ByID(id, &span))
		if held {
			require.Equal(t, want, span)
		}
		require.Equal(t, t.model.Size(everything).Regions, r.state.Total.Regions)
	})
}

func (t *trial) checkSizes() {
	for _, keys := range []region.Range{everything, t.world.Range(), t.world.Range()} {
		require.Equal(t, t.model.Size(keys), t.real.size(keys))
		t.checkCut(keys, 1+t.rng.IntN(12))
	}
	totals, _, err := t.real.StoreTotals(t.Context(), t.real.position)
	require.NoError(t, err)
	require.Equal(t, t.model.StoreTotals(), totals)
}

func (t *trial) checkCut(keys region.Range, n int) {
	parts, _, err := t.real.Cut(t.Context(), t.real.position, keys, n)
	require.NoError(t, err)
	whole := t.model.Size(keys)
	require.Len(t, parts, max(1, min(n, int(whole.Regions))))
	var largest uint64
	for _, span := range t.model.Spans(keys) {
		largest = max(largest, span.Bytes)
	}
	at, left, regions := keys.Start, whole.Bytes, uint64(0)
	for i, part := range parts {
		require.NoError(t, part.Range.Validate())
		require.True(t, bytes.Equal(at, part.Range.Start), "part %d does not start where the last ended", i)
		size := t.model.Size(part.Range)
		require.Equal(t, region.Part{Range: part.Range, Bytes: size.Bytes, Keys: size.Keys, Regions: size.Regions, HasGaps: size.HasGaps}, part)
		share := left / uint64(len(parts)-i)
		require.LessOrEqual(t, max(share, part.Bytes)-min(share, part.Bytes), largest, "part %d is uneven", i)
		at, left, regions = part.Range.End, left-part.Bytes, regions+part.Regions
	}
	require.True(t, bytes.Equal(at, keys.End))
	require.Equal(t, whole.Regions, regions, "a region was cut through")
}

// storm delivers messages, and lets the index fall behind by any amount, build, and be audited.
func (t *trial) storm(messages int, next func() regionmodel.Message) {
	for range messages {
		t.deliver(next())
		t.checkLookups()
		switch t.rng.IntN(40) {
		case 0, 1, 2, 3:
			t.checkSizes()
		case 4, 5, 6, 7:
			t.real.index.Audit()
		case 8:
			t.real.restore(t.real)
		}
	}
	require.Equal(t, t.model.Spans(everything), t.real.spans(everything))
	t.checkSizes()
	t.real.auditAll(4 * len(t.world.Regions))
}

func TestMapMatchesModelAndEndsAtTheTruth(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		t.storm(800, t.world.Next)
		t.deliver(t.world.Settle())
		for _, late := range t.world.Flush() {
			t.deliver(late)
		}
		spans := t.real.spans(everything)
		require.Len(t, spans, len(t.world.Regions), "a ghost or a gap remains")
		for i, truth := range t.world.Regions {
			require.Equal(t, truth.Region, spans[i].Region)
		}
		t.checkSizes()
	})
}

func TestMapMatchesModelWhenStoresLie(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		t.storm(500, func() regionmodel.Message {
			if t.rng.IntN(6) == 0 {
				return t.world.Lie()
			}
			message := t.world.Next()
			if t.rng.IntN(10) == 0 {
				t.deliver(message)
				message.Reports = slices.Clone(message.Reports)
				message.Reports[0].Bytes++
				message.Reports[0].Counter *= t.rng.Uint64N(2)
			}
			return message
		})
	})
}

func TestResetMatchesModelAndLetsTheTruthBackIn(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		reset := func(keys region.Range) {
			t.model.Reset(keys)
			t.real.position++
			t.real.Apply(t.real.position, t.real.now, func(w *Writer) {
				w.Upgrade(regiontree.NewestRules)
				require.False(t, w.Reset(keys).More)
			})
		}
		t.storm(300, func() regionmodel.Message {
			if t.rng.IntN(30) == 0 {
				reset(t.world.Range())
			}
			return t.world.Next()
		})
		t.deliver(t.world.Settle())
		wrong := t.world.Regions[0]
		wrong.ID, wrong.Range, wrong.Epoch.Version = 1<<40, t.world.Range(), 1<<20
		t.deliver(regionmodel.Message{Reports: []region.Report{wrong}})
		reset(wrong.Range)
		t.storm(1, t.world.Settle)
		for i, span := range t.real.spans(everything) {
			require.Equal(t, t.world.Regions[i].Range, span.Range)
			require.Equal(t, t.world.Regions[i].ID, span.ID)
		}
	})
}

// This checks P2 directly, by key and by ID.
func TestEpochsNeverFall(t *testing.T) { forEachSeed(t, (*trial).checkEpochsNeverFall) }

func TestEpochsNeverFallWhileVersion1ForgetsIDs(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		t.real.legacy = true
		t.checkEpochsNeverFall()
	})
}

func (t *trial) checkEpochsNeverFall() {
	byID, before, peak := map[uint64]region.Epoch{}, t.real.spans(everything), 0
	for i := range 600 {
		t.deliver(t.world.Next())
		after := t.real.spans(everything)
		for _, span := range after {
			require.GreaterOrEqual(t, span.Epoch.Compare(byID[span.ID]), 0)
			if !span.IsGap() {
				byID[span.ID] = span.Epoch
			}
			for before[0].Range.End != nil && !before[0].Range.EndsAfter(span.Range.Start) {
				before = before[1:]
			}
			for j := 0; j < len(before) && before[j].Range.Overlaps(span.Range); j++ {
				require.GreaterOrEqual(t, span.Epoch.Version, before[j].Epoch.Version)
			}
		}
		before, peak = after, max(peak, t.real.Stats().DepartedIDs)
		if i%200 == 199 {
			for range 3 {
				t.real.now += 60_000
				t.deliver(t.world.Settle())
			}
			if t.real.legacy {
				require.Zero(t, t.real.Stats().DepartedIDs)
			}
		}
	}
	require.Positive(t, peak)
}

func TestRestoredReplicaStaysIdentical(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		other := newReplica(t)
		for i := range 1000 {
			message := t.world.Next()
			if i%70 == 0 {
				message = t.world.Settle()
			}
			t.real.now += t.rng.Int64N(4000) - 1000
			other.now = t.real.now
			require.Equal(t, t.real.deliver(message), other.deliver(message))
			if t.rng.IntN(50) == 0 {
				require.Equal(t, t.real.encode(), other.encode())
				other.restore(t.real)
			}
		}
		require.Equal(t, t.real.spans(everything), other.spans(everything))
	})
}

func TestWatcherThatReloadsChangedIDsHasEveryRoute(t *testing.T) {
	route := func(span *region.Span) region.Region {
		r := span.Clone()
		r.Bytes, r.Keys = 0, 0
		return r
	}
	forEachSeed(t, func(t *trial) {
		cache, seen := map[uint64]region.Region{}, uint64(0)
		for range 100 {
			changed := t.real.Changed()
			for range t.rng.IntN(8) {
				t.deliver(t.world.Next())
			}
			old := maps.Clone(cache)
			for seen < t.real.position {
				t.real.Read(func(r *Reader) {
					ids, upTo, ok := r.Changes(seen, t.rng.IntN(10))
					require.True(t, ok)
					require.Greater(t, upTo, seen)
					seen = upTo
					for _, id := range ids {
						var span region.Span
						delete(cache, id)
						if r.ByID(id, &span) {
							cache[id] = route(&span)
						}
					}
				})
			}
			want := map[uint64]region.Region{}
			for _, span := range t.model.Spans(everything) {
				if !span.IsGap() {
					want[span.ID] = route(&span)
				}
			}
			require.Equal(t, want, cache)
			if !closed(changed) {
				require.Equal(t, old, cache, "routes changed and nobody was woken")
			}
		}
	})
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
