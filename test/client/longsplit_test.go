package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// paddedTiles is tiles with long keys, at a version, with IDs from above first.
func paddedTiles(count int, first, version uint64) []region.Report {
	pieces := tiles(count)
	for i := range pieces {
		if pieces[i].ID, pieces[i].Epoch.Version = first+uint64(i+1), version; i > 0 {
			boundary := fmt.Appendf(nil, "%s%250d", key(i), 0)
			pieces[i-1].Range.End, pieces[i].Range.Start = boundary, boundary
		}
	}
	return pieces
}

// Heartbeats can go between two entries of the log, but wait for the whole of one. So no entry should be long.
func TestHeartbeatsCanGoBetweenThePartsOfALongSplit(t *testing.T) {
	const splitBytes, longestEntry = region.MaxPieces * 512, 128 << 10
	s := newStore(t, 1)
	before := s.announce(piece(1, "", "", 1, 10))[0].Position
	answers := s.announce(paddedTiles(region.MaxPieces, 1, 2)...)
	for _, a := range answers {
		require.NoError(t, a.Err)
		require.Equal(t, region.Saved, a.Verdict)
	}
	require.Greater(t, answers[0].Position-before, uint64(splitBytes/longestEntry))
}

// In each round a replica that has some of the parts is stopped, if the split has not finished by then.
func TestNoReaderSeesHalfOfALongSplitWhoseLeaderStops(t *testing.T) {
	const pieces = 3000
	s := newStore(t, 3)
	s.save(piece(1, "", "", 1, 10))
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	readers.Go(func() {
		for ctx.Err() == nil {
			if size, err := s.Size(ctx, region.Range{}); err == nil {
				assert.Contains(t, []uint64{1, pieces}, size.Regions)
				assert.Equal(t, 10*size.Regions, size.Bytes)
			}
		}
	})
	for round := range uint64(3) {
		leader, before := s.cluster.Leader(), s.announce(piece(1, "", "", 2*round+2, 10))[0].Position
		require.NoError(t, s.reporter.Announce(paddedTiles(pieces, 1+round*pieces, 2*round+3), 0))
		for begun := false; !begun && len(s.answers) == 0; {
			size, err := s.Size(ctx, region.Range{})
			begun = err == nil && size.Position > before
		}
		s.cluster.Stop(leader)
		for range pieces {
			answer := <-s.answers
			require.NoError(t, answer.Err)
			require.Equal(t, region.Saved, answer.Verdict)
		}
		s.cluster.Restart(leader)
		require.Len(t, describe(t, s.Client, region.Range{}, region.Filter{}), pieces)
		// It must have caught up before another stops.
		require.Len(t, describe(t, s.cluster.Client(leader), region.Range{}, region.Filter{}), pieces)
	}
}
