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

func (r *replica) try(kind state.Kind, payload []byte) state.Result {
	entry := state.AppendCommand(nil, kind, payload)
	state.Stamp(entry, state.Newest, clock)
	r.position++
	results, err := r.Apply(r.position, entry, true)
	require.NoError(r, err)
	return results[0]
}

func (r *replica) apply(kind state.Kind, payload []byte) []byte {
	result := r.try(kind, payload)
	require.NoError(r, result.Err)
	return result.Body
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

func (r *replica) silence() {
	for range 30 {
		r.apply(state.Tick, nil)
	}
}

func (r *replica) remove(giveUpKeys bool) error {
	down, err := CheckRemoval(r.Context(), r.Machine, 2, giveUpKeys)
	if err != nil {
		return err
	}
	payload, err := proto.Marshal(&quarryv1.RemoveStoreRequest{Store: 2, GiveUpKeys: giveUpKeys, OnlyIfDown: down})
	require.NoError(r, err)
	return r.try(state.RemoveStore, payload).Err
}

func TestAStoreThatIsDownMustBeGivenUp(t *testing.T) {
	for name, before := range map[string]func(*replica){
		"it holds nothing":                  func(*replica) {},
		"it follows":                        func(r *replica) { r.report(2, "m", "", 1, 1, 2) },
		"it leads, beside a peer":           func(r *replica) { r.report(2, "m", "", 1, 2, 1) },
		"a wrong report has taken its keys": func(r *replica) { r.report(2, "m", "", 1, 2); r.report(3, "m", "", 50, 1) },
		"a reset":                           func(r *replica) { r.report(2, "m", "", 1, 2); r.reset() },
		"a restore":                         func(r *replica) { r.Refound(state.Floors{}, state.Founding{Vouched: true}, time.UnixMilli(clock)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			before(r)
			r.silence()
			require.ErrorContains(t, r.remove(false), "is down, and may have the last copy")
			require.NoError(t, r.remove(true))
		})
	}
}

func TestADrainedStoreIsRemovedOnlyIfTheMapShowsItsKeysElsewhere(t *testing.T) {
	const unreported = "no store has reported"
	restore := func(r *replica) { r.Refound(state.Floors{}, state.Founding{Vouched: true}, time.UnixMilli(clock)) }
	for name, row := range map[string]struct {
		before  func(*replica)
		refusal string
	}{
		"some keys were never used":      {func(*replica) {}, ""},
		"it follows":                     {func(r *replica) { r.report(2, "m", "", 1, 1, 2) }, "holds 1 regions"},
		"a split was half heard":         {func(r *replica) { r.report(2, "m", "", 1, 2); r.report(3, "m", "n", 2, 1) }, unreported},
		"a reset":                        {func(r *replica) { r.report(2, "m", "", 1, 2); r.reset() }, unreported},
		"a reset, and others have all":   {func(r *replica) { r.reset(); r.report(2, "m", "", 1, 1) }, ""},
		"a restore":                      {func(r *replica) { r.report(2, "m", "", 1, 1); restore(r); r.report(1, "", "m", 1, 1) }, unreported},
		"a restore, and others have all": {func(r *replica) { restore(r); r.report(1, "", "", 2, 1) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			row.before(r)
			r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: 2, VacantAt: new(quarryv1.Mark)})
			r.send(state.DrainStore, &quarryv1.DrainStoreRequest{Store: 2})
			if err := r.remove(false); row.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, row.refusal)
			}
		})
	}
}

func TestAStoreThatIsUpIsRemovedOnlyOnItsOwnWord(t *testing.T) {
	say := func(r *replica, vacantAt *quarryv1.Mark) {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: 2, VacantAt: vacantAt})
	}
	for name, after := range map[string]func(*replica){
		"its last report does not say so": func(r *replica) { say(r, nil) },
		"it has fallen silent":            (*replica).silence,
		"it has another process": func(r *replica) {
			r.send(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "s:1"}, Session: 7})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newReplica(t)
			say(r, new(quarryv1.Mark))
			r.report(2, "m", "", 1, 2)
			// A wrong report takes its keys, so the map shows them all elsewhere.
			r.report(3, "m", "", 50, 1)
			r.send(state.DrainStore, &quarryv1.DrainStoreRequest{Store: 2})
			after(r)
			require.ErrorContains(t, r.remove(false), "--give-up-keys")
			require.NoError(t, r.remove(true))
		})
	}
}

// The giver cannot know that its region never arrived, so it could serve it again only once its keys were given up.
func TestAStoreThatIsDownAndEmptyIsNotRemovedWhileARegionIsOnItsWayThere(t *testing.T) {
	for name, moving := range map[string]bool{"on its way": true, "none is": false} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			r.send(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "s:1"}, Session: 7, Folder: new(quarryv1.Folder)})
			mark := &quarryv1.Mark{Registration: r.position, Saves: 1}
			r.apply(state.AllocateTimestamps, wire.AppendUints(nil, 0, 7, mark.GetRegistration(), mark.GetSaves()))
			r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: 2, Session: 7, VacantAt: mark})
			if moving {
				r.report(2, "m", "", 1, 1, 2)
			}
			r.silence()
			if moving {
				require.ErrorContains(t, r.remove(false), "a region is on its way there")
			}
			require.NoError(t, r.remove(moving))
		})
	}
}
