//go:build known

// Package cases shows that IDs can repeat during an upgrade. The case fails, and its control leaves the trigger out.
package cases

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestKC9_SometimesNoIDRepeatsDuringAnUpgrade(t *testing.T) { halfUpgrade(t, 4100) }
func TestKC9_Control(t *testing.T)                             { halfUpgrade(t, 10) }

// halfUpgrade upgrades one member of three from v0.5.0, after a store has made up so many IDs, no two of them in a row.
// The other two then lead in turn.
func halfUpgrade(t *testing.T, madeUp uint64) {
	run := func(program string, args ...string) {
		printed, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
		require.NoError(t, err, "%s", printed)
	}
	old := t.TempDir()
	run("sh", "-ec", `git -C ../../.. archive 30a1359 | tar -x -C "$1"; go build -C "$1" -trimpath -o old ./cmd/quarry`, "sh", old)
	c, err := localcluster.Start(context.Background(), localcluster.Config{Dir: t.TempDir(), Unpinned: true, Binary: filepath.Join(old, "old")})
	require.NoError(t, err)
	defer c.Close()
	quarry := func(args ...string) {
		run(os.Getenv("QUARRY_BIN"), append(args, "--timeout=1m", "--endpoints", strings.Join(c.Endpoints(), ","))...)
	}
	allocate := func() uint64 {
		first, err := c.Client.AllocateIDs(t.Context(), 100)
		require.NoError(t, err)
		return first
	}
	answers := make(chan error, madeUp)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			answers <- answer.Err
		}
	}})
	defer reporter.Close()
	report := func(id uint64, key string, version uint64, peers ...uint64) {
		r := region.Report{Counter: 1, Region: region.Region{
			ID: id, Range: region.Range{Start: []byte(key), End: []byte(key + "~")}, Epoch: region.Epoch{Version: version}, Leader: 1, Term: 1, Peers: peers,
		}}
		if id < 1<<62 {
			require.NoError(t, reporter.Announce([]region.Report{r}, 0))
			return
		}
		for reporter.Heartbeat(&r, 0) != nil {
			require.NoError(t, c.Context().Err())
			time.Sleep(time.Millisecond)
		}
	}

	quarry("member", "transfer", "3")
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	for i := range madeUp {
		report(1<<62+2*i, fmt.Sprintf("own%06d", i), 1, 1)
	}
	for range madeUp {
		require.NoError(t, <-answers)
	}
	report(1, "a", 2, 1)
	require.NoError(t, <-answers)
	report(1, "a", 1, 1)
	require.ErrorIs(t, <-answers, client.ErrOutdated)

	// The backup makes a snapshot, and a replica that starts from one has forgotten that last verdict.
	only, err := client.New(client.Config{Endpoints: c.Endpoints()[:1], OnlyEndpoints: true})
	require.NoError(t, err)
	defer only.Close()
	require.NoError(t, only.Backup(t.Context(), io.Discard))
	c.Replicas[0].Stop()
	require.NoError(t, c.Replicas[0].Start())
	quarry("status", "--wait=1m")
	c.Replicas[2].Stop()
	c.Replicas[2].SetBinary(os.Getenv("QUARRY_BIN"))
	require.NoError(t, c.Replicas[2].Start())
	quarry("status", "--wait=1m")
	quarry("member", "transfer", "1")
	report(allocate()+150, "b", 1, 1, 2)
	require.ErrorIs(t, <-answers, client.ErrInvalid)
	before := allocate()
	quarry("member", "transfer", "2")
	after := allocate()
	require.GreaterOrEqual(t, after, before+100, "IDs were handed out twice")
}
