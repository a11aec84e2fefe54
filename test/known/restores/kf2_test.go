//go:build known

package cases

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

func TestKF2_AnUntrueLostPointHidesNoChange(t *testing.T) { resumeOverDiscardedHistory(t, true) }
func TestKF2_Control(t *testing.T)                        { resumeOverDiscardedHistory(t, false) }

// taken is the storage of a store that was given a key's last value, and no word of what had been discarded.
type taken struct{ last region.Change }

func (s taken) History(_ region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if s.last.Timestamp <= after || s.last.Timestamp > through {
		return nil
	}
	return yield(s.last)
}

func (s taken) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return s.History(keys, 0, at, yield)
}

func resumeOverDiscardedHistory(t *testing.T, untrue bool) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	s := &site{t: t, backup: filepath.Join(t.TempDir(), "backup")}
	now := func() region.Timestamp {
		at, err := s.Client.Timestamp(ctx)
		require.NoError(t, err)
		return at
	}
	s.found(t.TempDir())
	s.quarry("backup", s.backup)
	resolved, discarded, kept := now(), now(), now()
	s.quarry("subscription", "retention", "1s", "--max-wait=0s")
	var point region.Timestamp
	require.Eventually(t, func() bool { point, _, _ = s.Client.Retention(ctx); return point > kept }, patience, 100*time.Millisecond)
	s.crash()

	s.restore()
	// This tells the client its cluster's ID.
	_, err := s.Client.Closure(ctx)
	require.NoError(t, err)
	store, server := storefeed.New(1, taken{region.Change{Key: []byte("x"), Value: []byte("kept"), Timestamp: kept}}), storefeed.NewServer(s.Client.ClusterID())
	server.Add(store)
	address, err := server.Listen(ctx, storefeed.ListenConfig{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	require.NoError(t, s.Client.RegisterStore(ctx, client.Store{ID: 1, Address: address}))
	if s.quarry("survey", "--stores=1", "--keep-feeds"); untrue {
		point = resolved
	}
	s.quarry("subscription", "retention", fmt.Sprint("--lost-point=", uint64(point)))
	reporter := s.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	require.NoError(t, reporter.Announce([]region.Report{{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}}}}, 0))
	require.NoError(t, store.Adopt(storefeed.Handover{}))
	go func() {
		for ; ctx.Err() == nil; time.Sleep(storefeed.TickInterval) {
			if at, err := s.Client.Timestamp(ctx); err == nil {
				store.Tick(at)
			}
		}
	}()
	_, err = s.StartFeed()
	require.NoError(t, err)
	feed, err := s.Client.Subscribe(ctx, client.SubscribeOptions{After: resolved})
	for batch := (client.Batch{}); err == nil && batch.Resolved < discarded; {
		batch, err = feed.Next()
	}
	require.ErrorIs(t, err, client.ErrExpired, "the feed resolved past a change that it never had")
}
