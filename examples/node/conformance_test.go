package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
	"quarry.example/quarry/storetest"
)

func TestEngineConforms(t *testing.T) {
	storetest.TestEngine(t, func(dir string) (storenode.Engine, func() error) {
		e, err := openEngine(dir)
		require.NoError(t, err)
		return e, e.db.Close
	})
}

type testedNode struct{ *node }

var _ storetest.Inspected = testedNode{}

func (n testedNode) Write(ctx context.Context, change region.Change) (region.Timestamp, error) {
	return n.served.Write(ctx, change)
}

func (n testedNode) Read(ctx context.Context, key []byte) ([]byte, error) {
	value, _, err := n.served.Get(ctx, key)
	return value, err
}

func (n testedNode) Keeps(key []byte) (kept bool) {
	_ = n.engine.versions(region.Range{Start: key, End: append(key, 0)}, func(region.Change) error {
		kept = true
		return nil
	})
	return kept
}

func (n testedNode) Obey(ctx context.Context, order client.Order) error {
	return n.served.Obey(ctx, order)
}

func (n testedNode) Stop() {
	n.stop(nil)
	_ = n.wait()
}

func TestNodeConforms(t *testing.T) {
	// Outside Quarry's repository, give the path of an installed quarry.
	quarry := filepath.Join(t.TempDir(), "quarry")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", quarry, "../../cmd/quarry").CombinedOutput()
	require.NoError(t, err, "%s", output)

	startAs := func(t *testing.T, s storetest.Setting) (*node, error) {
		return start(context.WithoutCancel(t.Context()), settings{
			id: s.ID, endpoints: strings.Join(s.Endpoints, ","), dir: s.Dir, listen: s.Address, http: "127.0.0.1:0", first: s.First,
			discardEvery: 200 * time.Millisecond, aroundWrite: s.Disk,
		})
	}
	storetest.TestNode(t, storetest.Config{
		Quarry: quarry, NotLeader: storenode.ErrNotLeader,
		Start: func(t *testing.T, s storetest.Setting) storetest.Node {
			n, err := startAs(t, s)
			require.NoError(t, err)
			return testedNode{n}
		},
		Refusal: func(t *testing.T, s storetest.Setting) error {
			n, err := startAs(t, s)
			if err == nil {
				testedNode{n}.Stop()
			}
			return err
		},
	})
}
