//go:build known

package cases

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestRT2_AFeedFromATimestampThatIsHandedOutAgainExpires(t *testing.T) { resume(t, true) }
func TestRT2_Control(t *testing.T)                                        { resume(t, false) }

func resume(t *testing.T, raised bool) {
	s, last := loseTheOnlyWitness(t, raised)
	s.put(2, "missed")
	// This stands for the time that passes until the subscriber is back.
	s.raise(31 * time.Minute)
	later := s.put(2, "later")
	_, err := s.StartFeed()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	feed, err := s.Client.Subscribe(ctx, client.SubscribeOptions{After: last})
	for batch := (client.Batch{}); err == nil && batch.Resolved < later; {
		batch, err = feed.Next()
	}
	require.ErrorIs(t, err, client.ErrExpired)
}
