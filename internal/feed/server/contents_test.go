package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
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
