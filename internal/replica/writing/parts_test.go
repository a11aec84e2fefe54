package writing

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// applier applies what its proposals offer, one entry at a time.
type applier struct {
	*testing.T
	*proposals
	position uint64
}

func newApplier(t *testing.T) *applier {
	a := &applier{T: t, proposals: newTestProposals()}
	a.state = state.New(slog.New(slog.DiscardHandler))
	t.Cleanup(a.state.Map.Close)
	for id := range uint64(3) {
		payload, err := proto.Marshal(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 1, Address: "s:1"}})
		require.NoError(t, err)
		require.NoError(t, a.submit(state.RegisterStore, payload, newFuture(), framedserver.Ticket{}))
	}
	a.step()
	return a
}

// step returns the entry's length, or 0 if there was none.
func (a *applier) step() int {
	data, waiter := a.Next()
	if data != nil {
		a.position++
		require.NoError(a, a.Apply(a.position, slices.Clone(data), waiter))
		synctest.Wait()
	}
	return len(data)
}

func (a *applier) finish() {
	for more := true; more; {
		more = a.step() > 0
	}
}

// splitOf returns regions of a store, with IDs from first on, whose keys have some padding.
func splitOf(store uint64, first, count, padding int) []byte {
	var encoder wire.ReportEncoder
	key := func(id int) []byte { return fmt.Appendf(nil, "%06d%*d", id, padding, 0) }
	for id := first; id < first+count; id++ {
		encoder.Add(&region.Report{Seen: 1, Region: region.Region{
			ID: uint64(id), Range: region.Range{Start: key(id), End: key(id + 1)}, Epoch: region.Epoch{Version: 1}, Leader: store, Peers: []uint64{store},
		}}, id > first)
	}
	return encoder.Buf
}

func (a *applier) report(payload []byte) *future {
	f := newFuture()
	require.NoError(a, a.submitReports(newTestSender(), payload, f, framedserver.Ticket{}))
	return f
}

func (a *applier) unsaved(f *future, count int) (places []int) {
	body, err := f.wait(a.Context(), nil)
	require.NoError(a, err)
	_, exceptions, err := wire.DecodeVerdicts(body, count)
	require.NoError(a, err)
	for _, e := range exceptions {
		places = append(places, e.Index)
	}
	return places
}

func TestTwoStoresLongSplitsGoInShortEntriesAndEachAppearsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newApplier(t)
		many, long := a.report(splitOf(1, 1, region.MaxPieces, 100)), a.report(splitOf(2, 100_000, 100, region.MaxKeyBytes-10))
		var counts []uint64
		for length := a.step(); length > 0; length = a.step() {
			require.Less(t, length, 128<<10)
			counts = append(counts, a.state.Map.Stats().Regions)
		}
		require.Equal(t, []uint64{0, region.MaxPieces, region.MaxPieces + 100}, slices.Compact(counts))
		require.Empty(t, a.unsaved(many, region.MaxPieces))
		require.Empty(t, a.unsaved(long, 100))
	})
}

// A replica of the last release cannot read a part that has each key once.
func TestPartsHaveEachKeyOnceFromVersion9(t *testing.T) {
	split := splitOf(1, 1, 3000, 100)
	for version, share := range map[state.Version]float64{state.Version8: 1, state.Version9: 0.53} {
		p := newTestProposals()
		p.version = func() state.Version { return version }
		require.NoError(t, p.submitReports(newTestSender(), split, newFuture(), framedserver.Ticket{}))
		_, logged := takeAll(p)
		require.InDelta(t, share, float64(logged)/float64(len(split)), 0.02)
	}
}

func TestAHeartbeatWaitsForAFewPartsOfASplitAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newApplier(t)
		a.report(splitOf(1, 1, region.MaxPieces, 100))
		for range 5 {
			a.report(splitOf(2, 100_000, 1, 0))
			batches, bytes := takeAll(a.proposals)
			require.Less(t, bytes, 600<<10)
			require.True(t, slices.ContainsFunc(batches, func(b *batch) bool { return b.heavyCost == 0 }))
			for _, b := range batches {
				a.release(b)
			}
		}
	})
}

func TestAMessageWithLongSplitsAmongOtherReportsGetsEachVerdictInItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newApplier(t)
		// Store 9 is not registered.
		f := a.report(slices.Concat(splitOf(1, 1, 2, 0), splitOf(9, 10, 1, 0), splitOf(1, 100, 3000, 20), splitOf(9, 5000, 2000, 20), splitOf(1, 9000, 1, 0), splitOf(9, 9100, 1, 0)))
		a.finish()
		want := []int{2}
		for i := range 2000 {
			want = append(want, 3003+i)
		}
		require.Equal(t, append(want, 5004), a.unsaved(f, 5005))
		require.EqualValues(t, 3003, a.state.Map.Stats().Regions)
	})
}

func TestSplitsOfAnyLengthGoBesideOneAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, counts := newApplier(t), []int{9000, 600, 2, 3000, 513, 1400}
		var futures []*future
		for i, count := range counts {
			futures = append(futures, a.report(splitOf(uint64(i%3+1), 1+10_000*i, count, 10)))
			a.step()
		}
		a.finish()
		for i, count := range counts {
			require.Empty(t, a.unsaved(futures[i], count))
		}
	})
}

func TestASplitThatIsLostMidwayIsRefusedAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newApplier(t)
		f := a.report(splitOf(1, 1, 5000, 20))
		a.step()
		_, waiter := a.Next()
		a.Lost(waiter, refusal.Unavailable.Because("deposed"))
		_, err := f.wait(t.Context(), nil)
		require.ErrorIs(t, err, refusal.Unavailable)
		f = a.report(splitOf(2, 10_000, 4000, 20))
		a.finish()
		require.Empty(t, a.unsaved(f, 4000))
		require.EqualValues(t, 4000, a.state.Map.Stats().Regions)
	})
}

// The pieces of a split that is repeated are in the map, so each must be judged.
func TestSplitsThatAreSlowToApplyGetFewerTurns(t *testing.T) {
	savedIn := func(period time.Duration, repeated bool) (saved int) {
		synctest.Test(t, func(t *testing.T) {
			const pieces = 6000
			a := newApplier(t)
			for end := time.Now().Add(period); time.Now().Before(end); saved++ {
				first := 1
				if !repeated {
					first += saved * pieces
				}
				f := a.report(splitOf(1, first, pieces, 20))
				for a.heavy.queue.Store(1, time.Now()).Bytes() > 0 {
					a.report(splitOf(2, 900_000, 1, 0))
					a.finish()
					time.Sleep(20 * time.Millisecond)
				}
				require.Empty(t, a.unsaved(f, pieces))
			}
		})
		return saved
	}
	require.Greater(t, savedIn(time.Second, false), 15)
	require.Less(t, savedIn(time.Second, true), 8)
}

func TestASplitThatIsSentOverAndOverIsPacedHoweverShortItIs(t *testing.T) {
	for _, pieces := range []int{wire.WholeBatchReports + 1, 3000} {
		synctest.Test(t, func(t *testing.T) {
			// That is about 6,000 a second, beside the first three seconds' worth.
			const seconds, allowed = 2, 33_000
			a, split, judged := newApplier(t), splitOf(1, 1, pieces, 0), -pieces
			for began := time.Now(); time.Since(began) < seconds*time.Second; time.Sleep(10 * time.Millisecond) {
				if a.heavy.queue.Store(1, time.Now()).Bytes() == 0 {
					a.report(split)
					judged += pieces
				}
				a.report(splitOf(2, 100_000, 1, 0))
				a.finish()
			}
			require.InEpsilon(t, allowed, judged, 0.15)
		})
	}
}
