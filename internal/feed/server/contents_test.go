package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func TestContentsThatEndInALargeValueAreResolvedBeforeAnyChange(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	at := w.write(1, 1, 256<<10)
	last := w.write(3, 1, 10)
	s.awaitResolved(last)
	f := w.follow(client.SubscribeOptions{After: at, Contents: true})
	for resolved := false; !resolved; {
		batch, err := f.Next()
		require.NoError(t, err)
		for _, c := range batch.Changes {
			require.Equal(t, at, c.Timestamp)
		}
		if resolved = batch.Resolved != 0; resolved {
			require.Equal(t, at, batch.Resolved)
		}
	}
	f.expect(last)
}

func TestNoPointToResumeFromIsGivenBeforeTheContentsEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	s.awaitResolved(w.write(100, 100, 4<<10))
	stream, err := s.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Contents: true})
	require.NoError(t, err)
	for received := 0; received < 100; {
		response, err := stream.Recv()
		require.NoError(t, err)
		if received += len(response.GetChanges()); received < 100 {
			require.Zero(t, max(response.GetResolved(), response.GetAfter()), "resuming there would drop the rest")
		}
	}

	stream, err = s.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Contents: true, ContentsFrom: key(50)})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.ErrorIs(t, refusal.From(err), client.ErrInvalid, "the two halves would be of different times")
}

func TestContentsGoOnOverGRPCFromAKeyLongerThanARegions(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	long := append(key(1), make([]byte, 100<<10)...)
	w.write(2, 2, 10)
	w.begin(long, 10)()
	stream, err := s.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Contents: true, After: uint64(w.last()), ContentsFrom: long})
	require.NoError(t, err)
	var got [][]byte
	for response := new(quarryv1.SubscribeResponse); response.GetResolved() == 0; {
		response, err = stream.Recv()
		require.NoError(t, err)
		for _, c := range response.GetChanges() {
			got = append(got, c.GetKey())
		}
	}
	require.Equal(t, [][]byte{long}, got)
}
