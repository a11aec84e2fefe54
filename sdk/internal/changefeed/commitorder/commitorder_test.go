package commitorder

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

const start region.Timestamp = 10

// commit returns transactions in order, some with neighbouring timestamps.
func commit(rng *rand.Rand, count int) (all [][]region.Change) {
	for ts := start; len(all) < count; {
		ts += 1 + region.Timestamp(rng.IntN(3))
		var transaction []region.Change
		for key := range 1 + rng.IntN(5) {
			transaction = append(transaction, region.Change{Key: []byte{byte(key)}, Value: bytes.Repeat([]byte{byte(ts)}, 1+rng.IntN(50)), Timestamp: ts})
		}
		all = append(all, transaction)
	}
	return all
}

// read sorts a feed that shuffles and repeats what it has not resolved, and spoils what it has given.
func read(t *testing.T, rng *rand.Rand, all [][]region.Change, limit int) (got [][]region.Change, readings int, err error) {
	end := all[len(all)-1][0].Timestamp
	for after, told := start, start; told < end && err == nil; readings++ {
		s, resolved := New(t.Context(), after, limit), after
		for after = 0; after == 0 && told < end && err == nil; after, err = s.Spent() {
			var batch []region.Change
			next := resolved + region.Timestamp(rng.IntN(30))
			for _, c := range slices.Concat(all...) {
				if c.Timestamp > resolved && (c.Timestamp <= next || rng.IntN(3) == 0) {
					c.Value = bytes.Clone(c.Value)
					batch = slices.Insert(batch, rng.IntN(len(batch)+1), c)
				}
			}
			s.Add(batch, next)
			require.LessOrEqual(t, s.bytes, limit)
			for _, c := range batch {
				clear(c.Value)
			}
			resolved = next
			for transaction, through := s.Next(); through != 0; transaction, through = s.Next() {
				if len(transaction) > 0 {
					got = append(got, slices.Clone(transaction))
				}
				require.Greater(t, through, told)
				require.True(t, len(got) == len(all) || through < all[len(got)][0].Timestamp, "resolved past a transaction")
				told = through
			}
		}
	}
	return got, readings, err
}

func TestEachTransactionComesWholeOnceAndInOrderInAnyRoom(t *testing.T) {
	t.Setenv("TMPDIR", os.DevNull)
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		all := commit(rng, 60)
		for _, limit := range []int{5 * (overhead + 51), 4000, 1 << 20} {
			got, readings, err := read(t, rng, all, limit)
			require.NoError(t, err)
			require.Equal(t, all, got)
			require.Equal(t, limit == 1<<20, readings == 1)
		}
	}
}

func TestABacklogThatDoesNotFitInMemoryIsReadOnce(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		all := commit(rng, 60)
		for _, limit := range []int{5 * (overhead + 51), 4000} {
			got, readings, err := read(t, rng, all, limit)
			require.NoError(t, err)
			require.Equal(t, all, got)
			require.Equal(t, 1, readings)
		}
	}
}

func TestWhatTheFileDoesNotGiveBackIsReadAgain(t *testing.T) {
	s, all := New(t.Context(), start, 4000), commit(rand.New(rand.NewPCG(1, 0)), 60)
	all[30][0].Value = make([]byte, 2*runBytes)
	s.Add(slices.Concat(all...), all[59][0].Timestamp)
	require.NoError(t, s.spill.file.Disk().Close())
	for transaction, through := s.Next(); through != 0; transaction, through = s.Next() {
		if len(transaction) > 0 {
			require.Equal(t, all[0], transaction)
			all = all[1:]
		}
	}
	after, err := s.Spent()
	require.NoError(t, err)
	require.Equal(t, all[0][0].Timestamp-1, after)
}

func TestNothingIsTakenFromAFileThatTheDiskHasNotKept(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s, all := New(t.Context(), start, 1<<20), commit(rng, 1000)
		s.Add(slices.Concat(all...), all[len(all)-1][0].Timestamp)
		s.spillLater()
		page := int64(1+rng.IntN(s.spill.file.Blocks()-1)) * runBytes
		if seed%2 == 0 {
			require.NoError(t, s.spill.file.Disk().Truncate(page))
		} else {
			_, err := s.spill.file.Disk().WriteAt(make([]byte, runBytes), page)
			require.NoError(t, err)
		}
		for transaction, through := s.Next(); through != 0; transaction, through = s.Next() {
			if len(transaction) > 0 {
				require.Equal(t, all[0], transaction)
				all = all[1:]
			}
			require.Less(t, through, all[0][0].Timestamp)
		}
		after, err := s.Spent()
		require.NoError(t, err)
		require.Equal(t, all[0][0].Timestamp-1, after)
	}
}

func TestATransactionThatCannotFitEndsTheFeedAfterAllEarlierOnes(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		all := commit(rng, 30)
		all[20][0].Value = make([]byte, 4000)
		got, _, err := read(t, rng, all, 4000)
		require.ErrorContains(t, err, "takes over 4000 bytes")
		require.Equal(t, all[:20], got)
	}
}

// BenchmarkSort times one change of 300 bytes, of which 20,000 come in no order between two resolved timestamps.
func BenchmarkSort(b *testing.B) {
	const window = 20_000
	order, s := rand.Perm(window), New(b.Context(), 0, 1<<30)
	batch := []region.Change{{Key: make([]byte, 20), Value: make([]byte, 280)}}
	for i := 0; b.Loop(); i++ {
		batch[0].Timestamp = region.Timestamp(i - i%window + order[i%window] + 1)
		s.Add(batch, region.Timestamp(i-i%window))
		for _, resolved := s.Next(); resolved != 0; {
			_, resolved = s.Next()
		}
	}
}
