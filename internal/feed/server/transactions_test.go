package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func TestTransactionsComeInCommitOrderThoughTheyDoNotFitAndAServerStops(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := w.serve(tiny)
	w.serve(tiny)
	start := w.write(10, 10, 20)
	f := w.follow(client.SubscribeOptions{After: start, Contents: true, Transactions: true, TransactionBytes: 20_000})
	commitEarliest := w.begin(key(0), 100)
	end := w.write(400, 100, 100)
	commitEarliest()
	w.write(1, 1, 20_000)

	var contents int
	var got []region.Timestamp
	var resolved region.Timestamp
	batch, err := f.Next()
	for ; err == nil; batch, err = f.Next() {
		if resolved == 0 {
			contents += len(batch.Changes)
		} else if len(batch.Changes) > 0 {
			require.Equal(t, w.truth(region.Range{}, resolved, batch.Resolved), batch.Changes)
			if got = append(got, batch.Resolved); len(got) == 150 {
				first.stop()
			}
		}
		resolved = batch.Resolved
	}
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, "raise TransactionBytes")
	require.Equal(t, 10, contents)
	require.Len(t, got, int(end-start))
	require.IsIncreasing(t, got)
}

func TestTransactionsThatAreReadAgainAreNotTakenForRepeats(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve(changelog.Limits{})
	f := w.follow(client.SubscribeOptions{Deduplicate: true, Transactions: true, TransactionBytes: 20_000})
	f.expect(w.write(1, 1, 1))
	commitFirst := w.begin(key(1000), 100)
	half := w.write(100, 100, 100)
	commitSecond := w.begin(key(1001), 100)
	end := w.write(100, 100, 100)
	commitFirst()
	f.expect(half)
	commitSecond()
	f.expect(end)
}
