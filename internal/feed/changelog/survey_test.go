package changelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// follower reads as a subscriber does: never again at or before what it has been resolved through.
type follower struct {
	*Cursor
	sweep Sweep
	floor region.Timestamp
	got   map[region.Timestamp]bool
}

func follow(log *Log, keys region.Range, after region.Timestamp) *follower {
	return &follower{Cursor: log.Open(keys, after), floor: after, got: map[region.Timestamp]bool{}}
}

func (f *follower) step(t *testing.T, promised region.Timestamp, limit int) (progress Progress) {
	var data []byte
	var skipped bool
	f.sweep.Begin(f.log)
	progress.Through, skipped = f.sweep.Skip(f.Cursor, f.floor)
	if f.sweep.End(); !skipped {
		data, progress = read(f.Cursor, f.floor, limit)
	}
	changes, err := feedwire.ReadChanges(nil, data)
	require.NoError(t, err)
	for _, c := range changes {
		f.got[c.Timestamp] = true
	}
	if progress.Base == 0 {
		f.floor = max(f.floor, f.Resolve(promised, progress.Through, f.floor))
	}
	return progress
}

func TestOldChangesToOtherKeysHoldBackNoCursorWithABacklog(t *testing.T) {
	t.Parallel()
	const first, blocks = 1000, 400
	for name, c := range map[string]struct {
		memory   int64
		oldEvery region.Timestamp
	}{"one at the end": {1 << 20, blocks}, "in every block": {1 << 20, 1}, "on disk": {40_000, 1}} {
		t.Run(name, func(t *testing.T) {
			log := New(t.TempDir(), 0, Limits{MemoryBytes: c.memory, DiskBytes: 1 << 20})
			defer log.Close()
			f := follow(log, region.Range{Start: key(1), End: key(2)}, first)
			for i := region.Timestamp(1); i <= blocks; i++ {
				if log.Append([]region.Change{{Key: key(1), Timestamp: first + i}}); i%c.oldEvery == 0 {
					log.Append([]region.Change{{Key: key(0), Timestamp: first + 1}, {Key: key(2), Timestamp: first + 1}})
				}
				log.Seal()
				require.NoError(t, log.Save())
			}
			for f.floor < first+blocks/2 {
				require.Zero(t, f.step(t, first+blocks, 64).Base)
			}
			require.Less(t, len(f.got), blocks*3/4)
		})
	}
}

func TestOldChangesThatAreNotSealedHoldBackACursorOneRoundAtMost(t *testing.T) {
	t.Parallel()
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 20})
	defer log.Close()
	busy, idle := follow(log, region.Range{Start: key(1)}, 1000), follow(log, region.Range{Start: key(2)}, 1000)
	for now := region.Timestamp(1001); now < 1100; now++ {
		log.Append([]region.Change{{Key: key(1), Timestamp: now}})
		log.Seal()
		log.Append([]region.Change{{Key: key(0), Timestamp: now - 1000}})
		for _, f := range []*follower{busy, idle} {
			f.step(t, now, 1<<10)
			require.GreaterOrEqual(t, f.floor, now-1)
		}
	}
}

// Writes stay open for any time, and each cursor is promised just what those on its own keys allow.
func TestNoCursorIsResolvedPastAChangeThatItHasNotRead(t *testing.T) {
	t.Parallel()
	const keys = 12
	var gained int
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		log := New(t.TempDir(), 0, Limits{MemoryBytes: 8000, DiskBytes: 2000 << rng.IntN(6)})
		var open [keys]region.Timestamp
		var committed []region.Change
		var followers []*follower
		for range 4 {
			start := rng.IntN(keys)
			followers = append(followers, follow(log, region.Range{Start: key(start), End: key(start + 1 + rng.IntN(4))}, 0))
		}
		for now := region.Timestamp(1); now < 3000; now++ {
			switch k, i := rng.IntN(keys), rng.IntN(len(followers)); {
			case rng.IntN(6) == 0:
				log.Seal()
				require.NoError(t, log.Save())
			case rng.IntN(3<<i) == 0:
				f, promised := followers[i], now
				for k, at := range open {
					if at != 0 && f.keys.Contains(key(k)) {
						promised = min(promised, at-1)
					}
				}
				before := f.floor
				progress := f.step(t, promised, 1+rng.IntN(100))
				for _, c := range committed {
					if c.Timestamp > before && c.Timestamp <= f.floor && f.keys.Contains(c.Key) {
						require.True(t, f.got[c.Timestamp], "seed %d", seed)
					}
				}
				if require.LessOrEqual(t, f.floor, max(before, promised)); f.floor > max(before, progress.Through) {
					gained++
				}
				f.floor = max(f.floor, progress.Base)
			case open[k] == 0:
				open[k] = now
			case k%4 > 0 || rng.IntN(10) == 0:
				committed = append(committed, region.Change{Key: key(k), Timestamp: open[k]})
				log.Append(committed[len(committed)-1:])
				open[k] = 0
			}
		}
		log.Close()
	}
	require.Positive(t, gained)
}
