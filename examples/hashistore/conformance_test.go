package main

import (
	"context"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
	"quarry.example/quarry/storetest"
)

func buildQuarry(t *testing.T) string {
	dir := t.TempDir()
	printed, err := exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", dir, "./cmd/quarry").CombinedOutput()
	require.NoError(t, err, "%s", printed)
	return filepath.Join(dir, "quarry")
}

type filled struct{ versions }

func (f filled) Save(changes []region.Change) error {
	f.add(changes)
	return nil
}

func TestVersionsConform(t *testing.T) { storetest.TestData(t, filled{newVersions()}) }

type node struct{ *store }

func (n node) Write(ctx context.Context, change region.Change) (region.Timestamp, error) {
	return n.kit.Write(ctx, change)
}

func (n node) Read(ctx context.Context, key []byte) ([]byte, error) {
	value, _, err := n.kit.Get(ctx, key)
	return value, err
}

func (n node) Keeps(key []byte) bool {
	return len(n.all(region.Range{Start: key, End: append(slices.Clip(key), 0)})) > 0
}

func (n node) Obey(ctx context.Context, order client.Order) error { return n.kit.Obey(ctx, order) }

func (n node) Stop() {
	n.stop(nil)
	n.Logger.Info("stopped", "cause", n.wait())
}

func startNode(t *testing.T, s storetest.Setting) (*store, error) {
	logEntries, discardEvery := uint64(16), 200*time.Millisecond
	if s.LongLog {
		logEntries = 4096
	}
	if s.LongHistory {
		discardEvery = time.Hour
	}
	return start(t.Context(), settings{
		Config: storekit.Config{
			ID: s.ID, Endpoints: s.Endpoints, Listen: s.Address, First: s.First, DiscardEvery: discardEvery,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("store", s.ID),
		},
		dir: s.Dir, http: "127.0.0.1:0", logEntries: logEntries, hooks: hooks{s.Disk, s.Hear, s.Link, s.Proposing},
	})
}

func TestTheStoreConforms(t *testing.T) {
	t.Parallel()
	storetest.TestReplicatedNode(t, storetest.Config{
		Quarry: buildQuarry(t), NotLeader: storekit.ErrNotLeader, FixedRegions: true,
		Start: func(t *testing.T, s storetest.Setting) storetest.Node {
			started, err := startNode(t, s)
			require.NoError(t, err)
			return node{started}
		},
		Refusal: func(t *testing.T, s storetest.Setting) error {
			started, err := startNode(t, s)
			if err == nil {
				node{started}.Stop()
			}
			return err
		},
	})
}
