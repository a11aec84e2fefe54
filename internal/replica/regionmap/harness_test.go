package regionmap

import (
	"bufio"
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// replica is a Map with a log position and a clock.
type replica struct {
	*Map
	t        testing.TB
	position uint64
	now      int64
	// legacy keeps the map at cluster version 1.
	legacy bool
}

func newReplica(t testing.TB) *replica {
	r := &replica{Map: New(slog.New(slog.DiscardHandler)), t: t, now: 1_800_000_000_000}
	t.Cleanup(r.Close)
	return r
}

// run starts the index's worker, until the test ends.
func (r *replica) run() {
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		r.Run(ctx)
	}()
	r.t.Cleanup(func() {
		stop()
		<-stopped
	})
}

func (r *replica) publish() {
	for building := true; building; {
		building = r.Step()
	}
}

// deliver applies a message as one entry, and checks that each refusal can be explained.
func (r *replica) deliver(message regionmodel.Message) []region.Verdict {
	r.position++
	verdicts := make([]region.Verdict, len(message.Reports))
	r.Apply(r.position, r.now, func(w *Writer) {
		if !r.legacy {
			w.Upgrade(regiontree.NewestRules)
		}
		if message.Pieces {
			w.Pieces(message.Reports, make([]uint32, len(message.Reports)), verdicts)
		} else {
			w.tree.Heartbeats(message.Reports, verdicts)
		}
		for i, verdict := range verdicts {
			report := &message.Reports[i]
			held, cause := w.Explain(report, verdict)
			held = held.CloneSpan()
			if (cause != nil) != (verdict == region.Invalid) || verdict == region.Outdated && held.Epoch.Version < report.Epoch.Version {
				r.t.Errorf("%+v is %v, which is not explained by %+v or %v", report, verdict, held, cause)
			}
		}
	})
	return verdicts
}

func (r *replica) report(reports ...region.Report) []region.Verdict {
	return r.deliver(regionmodel.Message{Reports: reports})
}

// load reports a grid's regions in the given order.
func (r *replica) load(grid regionmodel.Grid, order []int) {
	var reports []region.Report
	for group := range slices.Chunk(order, 1000) {
		reports = reports[:0]
		for _, i := range group {
			reports = append(reports, grid.Report(i))
		}
		r.report(reports...)
	}
}

func shuffled(n int) []int { return rand.New(rand.NewPCG(1, 2)).Perm(n) }

func (r *replica) spans(keys region.Range) (spans []region.Span) {
	r.Read(func(reader *Reader) {
		reader.Scan(keys, func(span *region.Span) bool {
			spans = append(spans, span.CloneSpan())
			return true
		})
	})
	return spans
}

func (r *replica) size(keys region.Range) region.Size {
	r.publish()
	size, err := r.Size(r.t.Context(), r.position, keys)
	require.NoError(r.t, err)
	require.Equal(r.t, r.position, size.Position)
	size.Position = 0
	return size
}

func (r *replica) encode() []byte {
	var encoded bytes.Buffer
	snapshot := r.Snapshot()
	defer snapshot.Close()
	n, err := snapshot.WriteTo(&encoded)
	require.NoError(r.t, err)
	require.EqualValues(r.t, encoded.Len(), n)
	return encoded.Bytes()
}

// restore replaces the map by the other's.
func (r *replica) restore(from *replica) {
	require.NoError(r.t, r.Restore(from.position, bufio.NewReader(bytes.NewReader(from.encode())), func() {}))
	r.position, r.now = from.position, from.now
}

// auditAll audits for more than one whole pass, and requires no finding.
func (r *replica) auditAll(slots int) {
	r.publish()
	for range slots/64 + 4 {
		r.index.Audit()
	}
	require.Zero(r.t, r.Stats().AuditMismatches)
}
