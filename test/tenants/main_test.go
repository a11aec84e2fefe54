// Package tenants tests certificates that are limited to some keys.
package tenants

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestMain(m *testing.M) { harness.Main(m) }

const acme = "t/acme/"

var acmeKeys = keymap.Prefix([]byte(acme))

// borders cut the keys so that a region lies across each end of acme's. Each also has a value, which is the key itself.
var borders = []string{"t/aaa/SECRET-1", "t/abc/SECRET-2", "t/acme/EARLY", "t/acme/m/LATE", "t/globex/SECRET-3", "t/zzz/SECRET-4"}

// shared is a cluster with one store and two feed servers.
type shared struct {
	*harness.Rig
	node  *harness.Node
	feeds []*localcluster.Process
	// regions are in key order, and written is when the last border got its value.
	regions []region.Span
	written region.Timestamp
}

func startShared(t *testing.T, replicas int) *shared {
	s := &shared{Rig: harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: replicas})}
	s.node = s.StartNode(1)
	require.NoError(t, s.node.Feed.Adopt(storefeed.Handover{}))
	s.cutAt(1, borders...)
	s.regions = harness.WholeMap(t, s.Client)
	// Shards are cut at regions' borders only if the size index is ready, and no subscriber outweighs the regions.
	require.NoError(t, harness.ErrorOf(s.Client.Size(t.Context(), region.Range{})))
	for range 2 {
		feed, err := s.StartFeed()
		require.NoError(t, err)
		s.feeds = append(s.feeds, feed)
	}
	await(t, func() error {
		if directory, err := s.Client.FeedDirectory(t.Context()); err != nil || len(directory.GetShards().GetShards()) < 2 {
			return fmt.Errorf("the feed servers have no two shards: %v, %w", directory, err)
		}
		return nil
	})
	for _, key := range borders {
		s.written = s.node.Put([]byte(key), []byte(key))
	}
	return s
}

// cutAt replaces the whole map with new regions.
func (s *shared) cutAt(version uint64, keys ...string) {
	first, err := s.Client.AllocateIDs(s.T.Context(), uint64(len(keys)+1))
	require.NoError(s.T, err)
	var pieces []region.Report
	start := ""
	for i, end := range append(slices.Clip(keys), "") {
		r := harness.RegionOf(first+uint64(i), start, end, 1, 1000)
		r.Epoch.Version = version
		pieces, start = append(pieces, region.Report{Region: r, Counter: 1}), end
	}
	answers := make(chan client.Answer, len(pieces))
	reporter := s.node.Client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			answers <- answer
		}
	}})
	defer reporter.Close()
	require.NoError(s.T, reporter.Announce(pieces, 0))
	for range pieces {
		answer := <-answers
		require.Equal(s.T, region.Saved, answer.Verdict, answer.Err)
	}
}

// heat makes a hot key of each border.
func (s *shared) heat() {
	s.RunMetered(s.node.Client, client.StoreConfig{ID: 1}, func(m *client.Meter) {
		for _, r := range s.regions[1:] {
			m.Read(r.ID, r.Range.Start, 0)
		}
	})
}

// await repeats a check until it passes.
func await(t *testing.T, check func() error) {
	t.Helper()
	err := check()
	for end := time.Now().Add(harness.Patience); err != nil && time.Now().Before(end); err = check() {
		time.Sleep(50 * time.Millisecond)
	}
	require.NoError(t, err)
}

func spell(spans ...region.Span) (spelt []string) {
	for _, span := range spans {
		spelt = append(spelt, fmt.Sprintf("%s..%s", span.Range.Start, span.Range.End))
	}
	return spelt
}
