//go:build known

package cases

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestNU2_AStartThatNoStoreSawExpires(t *testing.T) { resumeUnwitnessed(t, true) }
func TestNU2_Control(t *testing.T)                     { resumeUnwitnessed(t, false) }

// The subscriber began while the only store was down, which the restore then has.
func resumeUnwitnessed(t *testing.T, raised bool) {
	s := newSite(t, 1)
	if s.nodes[1].Kill(); raised {
		s.raise(30 * time.Minute)
	}
	start, err := s.Client.Timestamp(t.Context())
	require.NoError(t, err)
	s.crash()
	s.restore(1)
	s.quarry("survey", "--stores=1")
	s.put(1, "missed")
	// This stands for the time that passes until the subscriber is back.
	s.raise(31 * time.Minute)
	later := s.put(1, "later")
	_, err = s.StartFeed()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	feed, err := s.Client.Subscribe(ctx, client.SubscribeOptions{After: start})
	for batch := (client.Batch{}); err == nil && batch.Resolved < later; {
		batch, err = feed.Next()
	}
	require.ErrorIs(t, err, client.ErrExpired)
}
