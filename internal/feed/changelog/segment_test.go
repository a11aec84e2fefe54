package changelog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// counted is a file that counts the bytes read of it.
type counted struct {
	storage
	bytes *atomic.Int64
}

func (c counted) ReadAt(data []byte, offset int64) (int, error) {
	c.bytes.Add(int64(len(data)))
	return c.storage.ReadAt(data, offset)
}

func TestANarrowReaderReadsLittleOfOtherKeysAndTheIndexIsSmall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ prefixBytes, valueBytes int }{"short": {0, 300}, "long values": {0, 200 << 10}, "long keys": {200, 100}} {
		t.Run(name, func(t *testing.T) {
			log, rng := New(t.TempDir(), 0, Limits{MemoryBytes: 32 << 20, DiskBytes: 1 << 30}), rand.New(rand.NewPCG(1, 0))
			defer log.Close()
			key, value := func(i int) []byte { return fmt.Appendf(make([]byte, c.prefixBytes), "%06d", i) }, make([]byte, c.valueBytes)
			keys, wanted := region.Range{Start: key(500_000), End: key(505_000)}, 0
			for now := range (48 << 20) / (c.prefixBytes + c.valueBytes) {
				change := region.Change{Key: key(rng.IntN(1e6)), Value: value, Timestamp: region.Timestamp(now + 1)}
				if log.Append([]region.Change{change}); keys.Contains(change.Key) {
					wanted++
				}
				require.NoError(t, log.Save())
			}
			log.Seal()
			var read atomic.Int64
			wrapFiles(log, func(s storage) storage { return counted{s, &read} })
			got, _ := readAll(t, log.Open(keys, 0), 0)
			require.Len(t, got, wanted)
			require.Less(t, read.Load(), int64(1<<20))
			require.Less(t, log.indexMemory, log.diskUsed/200)
		})
	}
}

// The keys are prefixes of each other, end in zeros, and fill several pieces each.
func TestAwkwardKeysKeepTheirOrderInBlocksAndSegments(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 0))
	key := func() (key []byte) {
		for range rng.IntN(5) {
			key = append(key, bytes.Repeat([]byte{byte(rng.IntN(3) - 1)}, 1+rng.IntN(7))...)
		}
		return key
	}
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 8 << 20, DiskBytes: 1 << 30})
	defer log.Close()
	var all []region.Change
	for now, value := region.Timestamp(1), make([]byte, 1<<16); now < 20_000; now++ {
		all = append(all, region.Change{Key: key(), Value: value[:len(value)/(1+rng.IntN(500))], Timestamp: now})
		if log.Append(all[len(all)-1:]); rng.IntN(100) == 0 {
			log.Seal()
			require.NoError(t, log.Save())
		}
	}
	log.Seal()
	require.Positive(t, log.first)
	byKey := func(a, b region.Timestamp) int { return bytes.Compare(all[a-1].Key, all[b-1].Key) }
	for range 40 {
		keys := region.Range{Start: key(), End: key()}
		if !keys.EndsAfter(keys.Start) {
			keys.End = append(bytes.Clone(keys.Start), 0)
		}
		var want []region.Timestamp
		for _, c := range all {
			if keys.Contains(c.Key) {
				want = append(want, c.Timestamp)
			}
		}
		got, _ := readAll(t, log.Open(keys, 0), 0)
		slices.SortStableFunc(want, byKey)
		slices.SortStableFunc(got, byKey)
		require.Equal(t, want, got)
	}
}

func TestALargeChangeStillComesNextOnceItsBlockHasLeftMemory(t *testing.T) {
	t.Parallel()
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 64 << 10, DiskBytes: 1 << 20})
	defer log.Close()
	cursor := log.Open(region.Range{}, 0)
	log.Append([]region.Change{{Key: key(1), Timestamp: 1}, {Key: []byte("z"), Value: make([]byte, 1000), Timestamp: 2}})
	log.Seal()
	for range 2 {
		cursor.Read(&Batch{Changes: make([]byte, 0, 100), Pin: func(*Block, []byte) bool { return false }}, 0)
	}
	for now := region.Timestamp(3); log.first == 0; now++ {
		log.Append([]region.Change{{Key: key(0), Value: make([]byte, 500), Timestamp: now}})
		log.Seal()
		require.NoError(t, log.Save())
	}
	got, _ := readAll(t, cursor, 0)
	require.Equal(t, []region.Timestamp{2, 3, 4, 5, 6, 7, 8, 9, 10}, got[:9])
}

func TestOnlyTheKeysThatStartedLateAreWantedFromElsewhere(t *testing.T) {
	t.Parallel()
	log := New(t.TempDir(), Never, Limits{MemoryBytes: 1 << 20})
	defer log.Close()
	late := region.Range{Start: key(5)}
	log.Start(region.Range{End: key(5)}, 0)
	log.Start(late, 4)
	log.Append([]region.Change{{Key: key(1), Timestamp: 1}, {Key: key(1), Timestamp: 3}, {Key: key(1), Timestamp: 5}, {Key: key(6), Timestamp: 6}})
	log.Seal()
	f := follow(log, region.Range{}, 0)
	for _, through := range []region.Timestamp{2, 4} {
		require.Equal(t, Progress{Base: 4, Lacking: late}, f.step(t, 6, 1<<10))
		f.Supply(Window{late, f.floor, through})
		require.True(t, f.step(t, 6, 1<<10).More)
		require.Equal(t, through, f.floor)
		require.Len(t, f.got, int(through/2))
	}
	f.step(t, 6, 1<<10)
	require.Len(t, f.got, 4)
}

// A block is sorted outside the lock that appends take, and counts as unread meanwhile.
func TestNoChangeIsPassedWhileWritersSealSideBySide(t *testing.T) {
	t.Parallel()
	const writers, each = 4, 5000
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 30})
	defer log.Close()
	var appended [writers]atomic.Uint64
	var running sync.WaitGroup
	for w := range writers {
		running.Go(func() {
			for now := region.Timestamp(1); now <= each; now++ {
				log.Append([]region.Change{{Key: key(w), Timestamp: now}})
				if appended[w].Store(uint64(now)); now%50 == 0 {
					log.Seal()
				}
			}
		})
		running.Go(func() {
			f := follow(log, region.Range{Start: key(w), End: key(w + 1)}, 0)
			for f.floor < each {
				f.step(t, region.Timestamp(appended[w].Load()), 4<<10)
			}
			assert.Len(t, f.got, each)
		})
	}
	running.Wait()
}
