package hosted_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/server/internal/feed/hosted"
)

func TestOnlyAStreamThatHasItselfStoodStillLeavesAServerInTrouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, trouble, batches := hosted.New(nil, t.TempDir(), 0), errors.New("cut off"), make(chan struct{})
		// A stream gets a batch for each signal on next, and its consumer takes one for each on taken.
		start := func(next, taken <-chan struct{}) (context.Context, *hosted.Stream) {
			ctx, s, err := host.Admit(t.Context(), "")
			require.NoError(t, err)
			await := func(signal <-chan struct{}) error {
				select {
				case <-signal:
				case <-ctx.Done():
				}
				return ctx.Err()
			}
			go func() {
				defer s.Close()
				_ = s.Pass(func() (client.Batch, error) { return client.Batch{}, await(next) }, func(*client.Batch) error { return await(taken) })
			}()
			return ctx, s
		}
		always := make(chan struct{})
		close(always)
		still, _ := start(nil, always)
		moving, _ := start(batches, always)
		slowlyRead, _ := start(always, nil)
		inLongValue, receiver := start(nil, always)
		review := func(troubles ...error) {
			for _, err := range troubles {
				batches <- struct{}{}
				_, _ = new(shelf.Parts).Join(receiver.Shelf, []byte{0}, false)
				synctest.Wait()
				host.Review(err)
			}
		}

		review(nil, nil, nil, nil, trouble, trouble, nil, trouble, trouble)
		require.NoError(t, still.Err(), "the trouble has not lasted")
		review(trouble, trouble, trouble, trouble)
		require.Equal(t, trouble, context.Cause(still))
		require.NoError(t, errors.Join(moving.Err(), slowlyRead.Err(), inLongValue.Err()))
	})
}
