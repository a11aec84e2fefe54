package main

import (
	"context"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storetest"
)

type testedData struct{ *data }

func (d testedData) Save(changes []region.Change) error {
	b := d.db.NewBatch()
	for _, c := range changes {
		putChange(b, c)
	}
	return b.Commit(pebble.NoSync)
}

func (d testedData) Discard(point region.Timestamp) error {
	return d.discard(region.Range{}, point)
}

func TestDataConforms(t *testing.T) {
	d, err := openData(t.TempDir())
	require.NoError(t, err)
	defer d.db.Close()
	storetest.TestData(t, testedData{d})
}

type testedStore struct{ *store }

var _ storetest.Inspected = testedStore{}

func (s testedStore) Write(ctx context.Context, change region.Change) (region.Timestamp, error) {
	return s.write(ctx, change)
}

func (s testedStore) Read(ctx context.Context, key []byte) ([]byte, error) {
	change, err := s.read(ctx, key)
	return change.Value, err
}

func (s testedStore) Keeps(key []byte) bool {
	_, count, _, _ := s.data.size(region.Range{Start: key, End: append(key, 0)}, math.MaxUint64)
	return count > 0
}

func (s testedStore) Obey(ctx context.Context, order client.Order) error {
	return s.kit.Obey(ctx, order)
}

func (s testedStore) Stop() {
	s.stop(nil)
	_ = s.wait()
}

func TestStoreConforms(t *testing.T) {
	// Outside Quarry's repository, give the path of an installed quarry.
	quarry := filepath.Join(t.TempDir(), "quarry")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", quarry, "../../cmd/quarry").CombinedOutput()
	require.NoError(t, err, "%s", output)

	startAs := func(t *testing.T, s storetest.Setting) (*store, error) {
		discardEvery := 200 * time.Millisecond
		if s.LongHistory {
			discardEvery = time.Hour
		}
		return start(context.WithoutCancel(t.Context()), settings{
			id: s.ID, endpoints: strings.Join(s.Endpoints, ","), dir: s.Dir, listen: s.Address, httpAt: "127.0.0.1:0", first: s.First,
			labels: map[string]string{}, discardEvery: discardEvery, aroundSync: s.Disk, beforeHearing: s.Hear, aroundLinks: s.Link, beforeProposing: s.Proposing,
		})
	}
	storetest.TestReplicatedNode(t, storetest.Config{
		Quarry: quarry, NotLeader: errNotLeader,
		Start: func(t *testing.T, setting storetest.Setting) storetest.Node {
			s, err := startAs(t, setting)
			require.NoError(t, err)
			return testedStore{s}
		},
		Refusal: func(t *testing.T, setting storetest.Setting) error {
			s, err := startAs(t, setting)
			if err == nil {
				testedStore{s}.Stop()
			}
			return err
		},
	})
}
