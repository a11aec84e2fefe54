package shelf

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// receive gives a change to a shelf in parts of random lengths.
func receive(s *Shelf, rng *rand.Rand, c region.Change) (_ region.Change, err error) {
	var parts Parts
	var whole []byte
	for rest := feedwire.AppendChange(nil, &c); len(rest) > 0 && err == nil; {
		n := min(len(rest), 8+rng.IntN(1<<rng.IntN(17)))
		whole, err = parts.Join(s, rest[:n], n < len(rest))
		rest = rest[n:]
	}
	feedwire.ReadChange(whole, &c)
	return c, err
}

func contentOf(v Value) (all []byte, err error) {
	err = v.EachPiece(func(piece []byte) error {
		all = append(all, piece...)
		return nil
	})
	return all, err
}

func TestValuesComeBackWholeAndKeepToTheirMemory(t *testing.T) {
	const memoryBytes = 3 * ShortBytes
	source, memory := rand.NewChaCha8([32]byte{}), semaphore.NewWeighted(memoryBytes)
	s, rng := New(t.TempDir(), memory), rand.New(source)
	var tickets, values [][]byte
	inMemory := 0
	for _, length := range []int{ticketBytes, ShortBytes / 2, ShortBytes, ShortBytes + 1, 9 * PieceBytes, 9*PieceBytes + 1, region.MaxValueBytes} {
		sent := region.Change{Key: bytes.Repeat([]byte("k"), 1+rng.IntN(region.MaxKeyBytes)), Value: make([]byte, length), Timestamp: 7}
		_, _ = source.Read(sent.Value)
		got, err := receive(s, rng, sent)
		require.NoError(t, err)
		require.Equal(t, sent.Key, got.Key)
		require.Equal(t, sent.Timestamp, got.Timestamp)
		if tickets, values = append(tickets, got.Value), append(values, sent.Value); length >= ShortBytes {
			require.Len(t, got.Value, ticketBytes)
			if whole, some := s.Open(got.Value).Whole(); some {
				inMemory += len(whole)
			}
		}
	}
	require.Equal(t, 2*ShortBytes+1, inMemory)
	for i := range tickets {
		s.Keep(slices.Values(tickets[i:]))
		got, err := contentOf(s.Open(tickets[i]))
		require.NoError(t, err)
		require.True(t, bytes.Equal(values[i], got))
	}
	s.Close()
	require.Zero(t, s.Bytes())
	require.True(t, memory.TryAcquire(memoryBytes))
}

func TestADiskThatFailsGivesNoWrongValue(t *testing.T) {
	rng, long := rand.New(rand.NewPCG(1, 2)), region.Change{Key: []byte("k"), Value: bytes.Repeat([]byte("v"), 2*ShortBytes)}
	_, err := receive(New(t.TempDir()+"/missing", semaphore.NewWeighted(0)), rng, long)
	require.ErrorIs(t, err, ErrNotKept)

	s := New(t.TempDir(), semaphore.NewWeighted(0))
	defer s.Close()
	got, err := receive(s, rng, long)
	require.NoError(t, err)
	_, err = s.Open(got.Value).file.Disk().WriteAt([]byte("x"), ShortBytes)
	require.NoError(t, err)
	_, err = contentOf(s.Open(got.Value))
	require.ErrorIs(t, err, ErrNotKept)
}

func TestShortChangesHaveMoreRoomOnlyWhileMemoryIsFree(t *testing.T) {
	const memoryBytes = 3 * ShortBytes * roomCost
	memory := semaphore.NewWeighted(memoryBytes)
	first, second := New(t.TempDir(), memory), New(t.TempDir(), memory)
	fill := func(s *Shelf) int {
		for held := 0; held < s.Room(); held += PieceBytes {
			s.FitRoom(held)
		}
		return s.Room()
	}
	require.Equal(t, 4*ShortBytes, fill(first))
	require.Equal(t, ShortBytes, fill(second))
	first.FitRoom(ShortBytes / 4)
	require.Equal(t, ShortBytes, first.Room())
	require.Equal(t, 4*ShortBytes, fill(second))
	second.Close()
	require.True(t, memory.TryAcquire(memoryBytes))
}
