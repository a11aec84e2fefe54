package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// countedWrites stands in for a pipe, on which each write is a system call.
type countedWrites struct {
	bytes.Buffer
	writes int
}

func (w *countedWrites) Write(p []byte) (int, error) {
	w.writes++
	return w.Buffer.Write(p)
}

func TestListingsOfManyPages(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	c := cluster.Client()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	all, rng := make([]region.Report, region.MaxPieces), rand.New(rand.NewPCG(1, 2))
	for i := range all {
		all[i].Region = region.Region{
			ID: uint64(i + 1), Range: region.Range{Start: fmt.Appendf(nil, "%05d", i), End: fmt.Appendf(nil, "%05d", i+1)},
			Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}, Bytes: rng.Uint64N(500),
		}
	}
	var unanswered sync.WaitGroup
	unanswered.Add(len(all))
	require.NoError(t, c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { unanswered.Add(-len(answers)) }}).Announce(all, 0))
	unanswered.Wait()
	quarry := func(args ...string) *countedWrites {
		var stdout countedWrites
		require.Zero(t, Run(t.Context(), append(args, "--endpoints", cluster.Endpoints[0]), &stdout, io.Discard))
		return &stdout
	}

	for _, format := range []string{"--json=true", "--json=false"} {
		printed := quarry("scan", "--limit=0", format)
		ids := regexp.MustCompile(`(?m)^(?:\{"id":")?([1-9]\d*)`).FindAllStringSubmatch(printed.String(), -1)
		require.Len(t, ids, len(all))
		for i, id := range ids {
			require.Equal(t, fmt.Sprint(i+1), id[1])
		}
		require.Less(t, printed.writes, len(all)/100, "rows must share writes")
	}

	slices.SortStableFunc(all, func(a, b region.Report) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for _, n := range []int{1, 20, 1500, 20_000} {
		rows := json.NewDecoder(quarry("largest", "--json", fmt.Sprint("--limit=", n)))
		for _, want := range all[:min(n, len(all))] {
			var row struct {
				ID uint64 `json:"id,string"`
			}
			require.NoError(t, rows.Decode(&row))
			require.Equal(t, want.ID, row.ID, "among the largest %d", n)
		}
		require.False(t, rows.More())
	}
}

func TestTheNextPageOfSubscriptionsCanBePastedIntoAShell(t *testing.T) {
	endpoints := "--endpoints=" + replicatest.Start(t, 1).Endpoints[0]
	for _, name := range []string{"$HOME's", "b"} {
		code, output := run(t, "subscription", "create", name, endpoints)
		require.Zero(t, code, output)
	}
	_, output := run(t, "subscription", "list", "--limit=1", endpoints)
	require.Contains(t, output, `--after-name='$HOME'\''s'`)
}

func TestCount(t *testing.T) {
	for n, want := range map[uint64]string{0: "0", 999: "999", 1000: "1,000", 123456: "123,456", math.MaxUint64: "18,446,744,073,709,551,615"} {
		require.Equal(t, want, count(n))
	}
}
