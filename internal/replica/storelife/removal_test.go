package storelife

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

const clock, regionBytes = 1_800_000_000_000, 100

// replica is a state with the stores 1 to 3, and the keys before "m" on store 1.
type replica struct {
	*testing.T
	*state.Machine
	position uint64
}

func newReplica(t *testing.T) *replica {
	r := &replica{T: t, Machine: state.New(slog.New(slog.DiscardHandler))}
	var running sync.WaitGroup
	running.Go(func() { r.Map.Run(t.Context()) })
	t.Cleanup(func() { running.Wait(); r.Map.Close() })
	for id := range uint64(3) {
		r.send(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 1, Address: "s:1"}})
	}
	r.report(1, "", "m", 1, 1)
	require.Eventually(t, func() bool { return r.Map.Stats().IndexReady }, time.Minute, time.Millisecond)
	return r
}

func (r *replica) apply(kind state.Kind, payload []byte) []byte {
	entry := state.AppendCommand(nil, kind, payload)
	state.Stamp(entry, state.Newest, clock)
	r.position++
	results, err := r.Apply(r.position, entry, true)
	require.NoError(r, err)
	require.NoError(r, results[0].Err)
	return results[0].Body
}

func (r *replica) send(kind state.Kind, request proto.Message) []byte {
	payload, err := proto.Marshal(request)
	require.NoError(r, err)
	return r.apply(kind, payload)
}

// report gives a region to peers, of which the first leads.
func (r *replica) report(id uint64, start, end string, version uint64, peers ...uint64) {
	var encoder wire.ReportEncoder
	encoder.Add(&region.Report{Region: region.Region{
		ID: id, Range: region.Range{Start: []byte(start), End: []byte(end)}, Epoch: region.Epoch{Version: version}, Leader: peers[0], Peers: peers, Bytes: regionBytes,
	}}, false)
	r.apply(state.Reports, encoder.Buf)
}

func (r *replica) reset() {
	r.send(state.ResetRange, &quarryv1.ResetRangeRequest{Range: &quarryv1.KeyRange{Start: []byte("m")}})
}

// answer has a store answer the roll call that is due.
func (r *replica) answer(store uint64, kept ...*quarryv1.Region) {
	request, response := &quarryv1.ReportStoreRequest{Store: store, AnswersRollCalls: true}, new(quarryv1.ReportStoreResponse)
	require.NoError(r, proto.Unmarshal(r.send(state.ReportStore, request), response))
	request.Answer = &quarryv1.RollCallAnswer{RollCall: response.GetRollCall(), Kept: kept}
	r.send(state.ReportStore, request)
}

func (r *replica) silence() {
	for range 30 {
		r.apply(state.Tick, nil)
	}
}

func TestADownStoreIsRemovedOnlyIfTheMapShowsItsKeysElsewhere(t *testing.T) {
	const unreported, last = "no store has reported", "last copy of some regions"
	restore := func(r *replica) { r.Refound(state.Floors{}, time.UnixMilli(clock)) }
	for name, row := range map[string]struct {
		before  func(*replica)
		refusal string
	}{
		"some keys were never used": {func(*replica) {}, ""},
		"it follows":                {func(r *replica) { r.report(2, "m", "", 1, 1, 2) }, ""},
		"it leads, beside a peer":   {func(r *replica) { r.report(2, "m", "", 1, 2, 1) }, last},
		"it follows a removed leader": {func(r *replica) {
			r.report(2, "m", "", 1, 3, 2, 1)
			r.silence()
			r.send(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 3, GiveUpKeys: true})
		}, last},
		"a split was half heard":       {func(r *replica) { r.report(2, "m", "", 1, 2); r.report(3, "m", "n", 2, 1) }, unreported},
		"a reset":                      {func(r *replica) { r.report(2, "m", "", 1, 2); r.reset() }, unreported},
		"a reset, and it has answered": {func(r *replica) { r.reset(); r.answer(2) }, ""},
		"a reset, and it keeps a copy": {func(r *replica) { r.reset(); r.answer(2, &quarryv1.Region{}) }, unreported},
		"a reset, and others have all": {func(r *replica) { r.reset(); r.report(2, "m", "", 1, 1) }, ""},
		"a reset, and another has an outdated copy": {func(r *replica) {
			r.reset()
			r.report(2, "m", "", 1, 1)
			r.answer(1, &quarryv1.Region{Range: &quarryv1.KeyRange{Start: []byte("m")}, Epoch: &quarryv1.Epoch{Version: 1}})
		}, "may have a newer copy"},
		"it has named a copy of keys that the map gives to another": {func(r *replica) {
			r.report(2, "m", "", 50, 1)
			r.apply(state.CallStore, wire.AppendUints(nil, 2))
			r.answer(2, &quarryv1.Region{Range: &quarryv1.KeyRange{Start: []byte("m")}, Epoch: &quarryv1.Epoch{Version: 1}})
		}, "that the map does not give it"},
		"a restore":                      {func(r *replica) { r.report(2, "m", "", 1, 1); restore(r); r.report(1, "", "m", 1, 1) }, unreported},
		"a restore, and others have all": {func(r *replica) { restore(r); r.report(1, "", "", 2, 1) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			row.before(r)
			r.silence()
			down, err := CheckRemoval(t.Context(), r.Machine, 2, true)
			require.NoError(t, err)
			require.True(t, down)
			if _, err = CheckRemoval(t.Context(), r.Machine, 2, false); row.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, row.refusal)
			}
		})
	}
}

func TestALiveStoreIsNotTakenForEmptyUntilItHasAnswered(t *testing.T) {
	r := newReplica(t)
	r.report(2, "m", "", 1, 2)
	r.reset()
	for _, giveUp := range []bool{false, true} {
		_, err := CheckRemoval(t.Context(), r.Machine, 2, giveUp)
		require.ErrorContains(t, err, "has yet to report")
	}
	r.answer(2)
	_, err := CheckRemoval(t.Context(), r.Machine, 2, false)
	require.NoError(t, err)
}
