package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReportThatComesBackIsCoalesced(t *testing.T) {
	var b backlog
	var older, newer queued
	older.Counter, newer.Counter = 1, 2
	b.add(&older)
	inFlight := b.take(1, nil)
	b.add(&newer)
	require.Zero(t, b.coalesce(false))
	b.putBack(inFlight, true)
	require.Equal(t, 1, b.coalesce(false))
	require.Equal(t, []queued{newer}, b.peek())
}

func TestReportsThatComeBackKeepTheirOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var b backlog
		var want, got []uint64
		var inFlight [][]queued
		for id := range uint64(40) {
			q := queued{tag: id}
			q.ID = id
			b.add(&q)
			want = append(want, id)
		}
		for step := 0; step < 30 || len(inFlight) > 0; step++ {
			switch choice := random.IntN(4); {
			case choice == 0:
				b.coalesce(true)
			case choice == 1 && len(inFlight) > 0:
				i := random.IntN(len(inFlight))
				b.putBack(inFlight[i], true)
				inFlight = slices.Delete(inFlight, i, i+1)
			case step < 30 && !b.empty():
				inFlight = append(inFlight, b.take(1+random.IntN(min(len(b.peek()), 5)), nil))
			}
		}
		for !b.empty() {
			for _, q := range b.take(len(b.peek()), nil) {
				got = append(got, q.tag)
			}
		}
		require.Equal(t, want, got, "seed %d", seed)
	}
}
