package framedserver

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

type recorded struct{ body []byte }

func (r *recorded) Reply(_ Ticket, body []byte, _ error) { r.body = body }

// batchOf encodes groups of reports, given by their leaders. IDs count from 1.
func batchOf(groups ...[]uint64) []byte {
	var encoder wire.ReportEncoder
	var id uint64
	for _, leaders := range groups {
		for i, leader := range leaders {
			id++
			encoder.Add(&region.Report{Seen: 1, Region: region.Region{ID: id, Leader: leader}}, i > 0)
		}
	}
	return encoder.Buf
}

func (*recorded) Flush() {}

func TestADeniedReportIsTakenOutAndAnsweredAlone(t *testing.T) {
	caller, to := security.Identity{Role: security.Store, Stores: security.Stores{First: 1, Last: 2}}, new(recorded)
	screened, err := ScreenReports(caller, batchOf([]uint64{9}, []uint64{1}, []uint64{1, 9}, []uint64{2, 1}), to)
	rest, replier := screened.Payload, screened.To
	require.NoError(t, err)
	var batch wire.ReportBatch
	require.NoError(t, batch.Decode(rest))
	require.Equal(t, []bool{false, false, true}, batch.Joined)
	for i, want := range [][2]uint64{{2, 1}, {5, 2}, {6, 1}} {
		require.Equal(t, want, [2]uint64{batch.Reports[i].ID, batch.Reports[i].Leader})
	}

	replier.Reply(Ticket{}, wire.AppendException(wire.AppendUints(nil, 42), &wire.Exception{Index: 1, Verdict: region.SendInFull}), nil)
	position, exceptions, err := wire.DecodeVerdicts(to.body, 6)
	require.NoError(t, err)
	require.EqualValues(t, 42, position)
	require.Len(t, exceptions, 4)
	for i, index := range []int{0, 2, 3} {
		require.Equal(t, index, exceptions[i].Index)
		require.ErrorIs(t, exceptions[i].Err(), refusal.Denied)
	}
	require.Equal(t, wire.Exception{Index: 4, Verdict: region.SendInFull}, exceptions[3])

	_, err = ScreenReports(caller, batchOf([]uint64{9}, []uint64{1, 9}), to)
	require.ErrorIs(t, err, refusal.Denied)
}

func TestAReportWithoutSeenIsTakenOutAndAnsweredAlone(t *testing.T) {
	var encoder wire.ReportEncoder
	for id, seen := range []uint64{5, 0, 5} {
		encoder.Add(&region.Report{Seen: seen, Region: region.Region{ID: uint64(id), Leader: 1}}, false)
	}
	to := new(recorded)
	screened, err := ScreenReports(security.Unchecked(), encoder.Buf, to)
	require.NoError(t, err)
	var batch wire.ReportBatch
	require.NoError(t, batch.Decode(screened.Payload))
	require.Len(t, batch.Reports, 2)

	screened.To.Reply(Ticket{}, wire.AppendUints(nil, 42), nil)
	_, exceptions, err := wire.DecodeVerdicts(to.body, 3)
	require.NoError(t, err)
	require.Equal(t, []wire.Exception{{Index: 1, Verdict: region.Invalid, Cause: errNoSeen.Error()}}, exceptions)
}

func BenchmarkScreenReports(b *testing.B) {
	const batches, each = 1000, 83
	for _, short := range []bool{true, false} {
		random, encoders := rand.New(rand.NewPCG(1, 1)), make([]wire.ReportEncoder, batches)
		for i := range batches * each {
			size, store := random.Uint64N(1<<29), uint64(i/each+1)
			encoders[i/each].Add(&region.Report{Seen: 1, Short: short, Counter: 20, Region: region.Region{
				ID: random.Uint64N(20e6), Range: region.Range{Start: make([]byte, 30), End: make([]byte, 30)}, Leader: store, Peers: []uint64{store, 500, 600}, Bytes: size, Keys: size / 100,
			}}, false)
		}
		b.Run(fmt.Sprint("short=", short), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				_, _ = ScreenReports(security.Unchecked(), encoders[i%batches].Buf, nil)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*each), "ns/report")
		})
	}
}
