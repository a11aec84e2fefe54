package state

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/legacy"
	"quarry.example/quarry/server/internal/replica/state/orders"
)

func keyRange(start, end string) *quarryv1.KeyRange {
	return &quarryv1.KeyRange{Start: []byte(start), End: []byte(end)}
}

// attend is the report of a store that answers roll calls, with an answer if number is not 0.
func (l *log) attend(store, number uint64, kept ...*quarryv1.KeyRange) *quarryv1.ReportStoreResponse {
	l.reload()
	response, answer := new(quarryv1.ReportStoreResponse), &quarryv1.RollCallAnswer{RollCall: number}
	for _, keys := range kept {
		answer.Kept = append(answer.Kept, &quarryv1.Region{Range: keys, Epoch: &quarryv1.Epoch{Version: 7, ConfVer: 8}, Term: 9})
	}
	l.call(ReportStore, &quarryv1.ReportStoreRequest{
		Store: store, TakesOrders: true, AnswersRollCalls: true, Answer: answer,
	}, response)
	return response
}

// answer has a store answer the roll call that is due, and returns its orders.
func (l *log) answer(store uint64, kept ...*quarryv1.KeyRange) []*quarryv1.Order {
	return l.attend(store, l.attend(store, 0).GetRollCall(), kept...).GetOrders()
}

// giveUp lets store 2 fall silent and gives it up. Stores 1 and 3 stay.
func (l *log) giveUp() {
	l.serve(30 * time.Second)
	l.attend(1, 0)
	l.attend(3, 0)
	require.NoError(l, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 2, GiveUpKeys: true}))
}

func (l *log) resetKeys(start, end string) {
	require.NoError(l, l.message(ResetRange, &quarryv1.ResetRangeRequest{Range: keyRange(start, end)}))
}

func (l *log) listed(store uint64) *quarryv1.Store {
	stores, _ := l.ListStores(store-1, true, 1)
	return stores[0]
}

// recreateAt orders store 3 to make anew whatever the map has at key.
func (l *log) recreateAt(key string) *quarryv1.AddedOrder {
	span := l.spanAt([]byte(key))
	return l.order(&quarryv1.Order{Region: wire.RegionToProto(&span), Steps: []*quarryv1.OrderStep{stepOf(recreate, 3)}})
}

func ledBy(leader uint64, others ...uint64) func(*region.Report) {
	return func(r *region.Report) { r.Leader, r.Peers = leader, append([]uint64{leader}, others...) }
}

// newHalvedLog has the keys before "m" on store 1, and the rest on store 2.
func newHalvedLog(t *testing.T) (l *log, left, right region.Report) {
	l, left, right = newLogAt(t, Version5), report(1, "", "m", ledBy(1)), report(2, "m", "", ledBy(2))
	l.announce(left, right)
	for store := range uint64(3) {
		l.attend(store+1, 0)
	}
	return l, left, right
}

// carryOut announces the region that a recreation asks for.
func (l *log) carryOut(o *quarryv1.Order) {
	made := region.Report{Region: wire.RegionFromProto(o.GetRegion())}
	made.Epoch.Version++
	ledBy(o.GetStore())(&made)
	l.announce(made)
}

func TestKeysThatTheMapCannotPlaceAreMadeAnewOnceGivenUpAndAllHaveAnswered(t *testing.T) {
	for name, lose := range map[string]func(*log){
		"a reset":                     func(l *log) { l.resetKeys("m", "") },
		"a restore":                   func(l *log) { l.open(7) },
		"a split that was half heard": func(l *log) { l.announce(report(9, "m", "n", ledBy(1), func(r *region.Report) { r.Epoch.Version++ })) },
	} {
		t.Run(name, func(t *testing.T) {
			l, _, _ := newHalvedLog(t)
			lose(l)
			require.Contains(t, l.recreateAt("z").GetCause(), "nothing says that they are lost")
			l.giveUp()
			l.answer(1)
			id := l.recreateAt("z").GetId()
			require.NotZero(t, id)
			require.Equal(t, id, l.recreateAt("z").GetId(), "a repeat adds nothing")
			require.Empty(t, l.answer(3), "what store 1 said before the order does not count")
			pending, _ := l.Orders(0, 1)
			require.Contains(t, pending[0].GetDetail(), "store 1 to say what it holds")

			l.answer(1, keyRange("a", "b"))
			l.carryOut(l.answer(3)[0])
			require.Equal(t, quarryv1.Order_OUTCOME_DONE, l.lastOutcome())
			require.EqualValues(t, 3, l.spanAt([]byte("z")).Leader)
		})
	}
}

func TestKeysThatAStoreStillHasAreNotMadeAnew(t *testing.T) {
	for name, row := range map[string]struct {
		meanwhile func(l *log)
		want      quarryv1.Order_Outcome
	}{
		"it keeps a copy": {func(l *log) { l.answer(1, keyRange("x", "y")) }, quarryv1.Order_OUTCOME_DECLINED},
		"it reports some": {func(l *log) { l.announce(report(9, "x", "y", ledBy(1))) }, quarryv1.Order_OUTCOME_OUTDATED},
		"it reports all, and leaves a gap again": {func(l *log) {
			l.announce(report(9, "m", "", ledBy(1)))
			l.announce(report(9, "", "m", ledBy(1), func(r *region.Report) { r.Epoch.Version++ }))
		}, quarryv1.Order_OUTCOME_OUTDATED},
		"the map forgets again": {func(l *log) { l.resetKeys("m", "") }, quarryv1.Order_OUTCOME_OUTDATED},
	} {
		t.Run(name, func(t *testing.T) {
			l, _, _ := newHalvedLog(t)
			l.resetKeys("m", "")
			l.giveUp()
			require.NotZero(t, l.recreateAt("z").GetId())
			row.meanwhile(l)
			l.answer(1)
			require.Empty(t, l.answer(3))
			require.Equal(t, row.want, l.lastOutcome())
		})
	}
}

func TestKeysThatNoStoreEverHadAreNotMadeAnew(t *testing.T) {
	l := newLogAt(t, Version5)
	l.announce(report(1, "", "m", ledBy(2)))
	l.giveUp()
	require.Contains(t, l.recreateAt("z").GetCause(), "nothing says that they are lost")
}

func TestARestoreLeavesRegionsAndGiveUpsUnconfirmed(t *testing.T) {
	l, left, _ := newHalvedLog(t)
	l.giveUp()
	l.orderSteps(left, stepOf(split, 0))
	l.open(7)
	require.Equal(t, quarryv1.Order_OUTCOME_OUTDATED, l.lastOutcome())
	require.True(t, l.listed(2).GetGiveUpUnconfirmed())
	require.Contains(t, l.recreateAt("z").GetCause(), "even if it has been removed")

	require.True(t, new(l.spanAt(nil)).Unconfirmed())
	require.True(t, l.listed(1).GetAwaited())
	l.announce(left)
	l.answer(1)
	require.False(t, new(l.spanAt(nil)).Unconfirmed(), "a mere repeat confirms it")
	require.False(t, l.listed(1).GetAwaited())

	l.giveUp()
	require.False(t, l.listed(2).GetGiveUpUnconfirmed())
	require.NotZero(t, l.recreateAt("z").GetId())
	require.Contains(t, l.recreateAt("a").GetCause(), "may have a copy on store 1")
}

func TestAnUnconfirmedRegionStaysWithAPeerThatCannotBeAsked(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.open(7)
	l.giveUp()
	l.ordersFor(1)
	require.Contains(t, l.recreateAt("a").GetCause(), "may have a copy on store 1")
	l.attend(1, 0)
	require.NotZero(t, l.recreateAt("a").GetId())
}

func TestARegionIsLostWithItsLeaderIfNoOtherPeerHasACopy(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.announce(report(2, "m", "", ledBy(2, 1), func(r *region.Report) { r.Epoch.ConfVer++ }))
	l.giveUp()
	l.ordersFor(1)
	require.Contains(t, l.recreateAt("z").GetCause(), "may have a copy on store 1", "it cannot be asked")

	l.attend(1, 0)
	require.NotZero(t, l.recreateAt("z").GetId())
	l.answer(1, keyRange("m", ""))
	require.Equal(t, quarryv1.Order_OUTCOME_DECLINED, l.lastOutcome())

	require.NotZero(t, l.recreateAt("z").GetId())
	require.Zero(t, l.attend(3, 0).GetRollCall(), "only peers are asked")
	require.Empty(t, l.answer(3))
	l.answer(1)
	l.carryOut(l.answer(3)[0])
	require.Equal(t, quarryv1.Order_OUTCOME_DONE, l.lastOutcome())
}

func TestAStoreThatAnswersNoRollCallMustBeHeardFromForLong(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.ordersFor(1)
	l.resetKeys("", "")
	l.serve(25 * time.Second)
	for range 6 {
		l.ordersFor(1)
		l.attend(3, 0)
		l.serve(5 * time.Second)
		require.True(t, l.listed(1).GetAwaited())
	}
	l.ordersFor(1)
	l.serve(time.Second)
	require.False(t, l.listed(1).GetAwaited())
	require.True(t, l.listed(3).GetAwaited(), "one that can answer must do so")
	l.attend(3, l.attend(3, 0).GetRollCall()+1)
	require.True(t, l.listed(3).GetAwaited(), "that roll call was never made")
}

func TestAStoreThatKeptACopyIsAskedAgain(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.resetKeys("", "")
	l.answer(1, keyRange("a", "b"))
	require.False(t, l.listed(1).GetAwaited())
	require.True(t, l.listed(1).GetUnaccounted())
	l.reload()
	want := region.Region{Range: wire.RangeFromProto(keyRange("a", "b")), Epoch: region.Epoch{Version: 7, ConfVer: 8}, Term: 9}
	require.Equal(t, want, wire.RegionFromProto(l.listed(1).GetKept()[0]))
	l.serve(30 * time.Second)
	l.answer(1)
	require.Empty(t, l.listed(1).GetKept())
	require.False(t, l.listed(1).GetUnaccounted())
}

func TestAStoreThatARestoreHasLostCanBeGivenUp(t *testing.T) {
	l, left, _ := newHalvedLog(t)
	removal := func(giveUp bool) error {
		return l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 7, GiveUpKeys: giveUp})
	}
	require.ErrorIs(t, removal(true), refusal.NotFound)
	l.open(7)
	require.ErrorContains(t, removal(true), "may yet register")
	l.serve(30 * time.Second)
	require.ErrorContains(t, removal(false), "--give-up-keys")
	require.NoError(t, removal(true))
	l.reload()
	left.Peers, left.Epoch.ConfVer = []uint64{1, 7}, 1
	l.announce(left)
	require.Equal(t, left.Peers, l.spanAt(nil).Peers)
}

func TestARemovalThatRestedOnSilenceIsRefusedOnceTheStoreIsBack(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	require.NoError(t, l.message(DrainStore, &quarryv1.DrainStoreRequest{Store: 3}))
	require.ErrorContains(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 3, OnlyIfDown: true}), "is up")
}

func TestAnOrderThatAStoreKnowsStaysInItsList(t *testing.T) {
	for _, version := range []Version{Version4, Version5, Newest} {
		l := newLogAt(t, version)
		l.ordersFor(1)
		l.ordersFor(2)
		older := report(1, "a", "b")
		l.announce(older)
		l.orderSteps(older, stepOf(transfer, 2), stepOf(dropPeer, 1))
		for id := range uint64(orders.PerAnswer) {
			r := report(id+2, fmt.Sprintf("k%03d", id), fmt.Sprintf("k%03d", id+1), ledBy(2))
			l.announce(r)
			l.orderSteps(r, stepOf(split, 0))
		}
		before := l.attend(2, 0)
		older.Leader, older.Term = 2, 1
		l.announce(older)
		l.serve(time.Second)
		after := l.attend(2, 0)
		require.False(t, before.GetCut())
		require.Equal(t, version == Version4, after.GetCut())
		require.Equal(t, version == Version4, after.GetOrders()[0].GetId() != before.GetOrders()[0].GetId())
		require.Equal(t, version != Version4, len(after.GetOrders()) == orders.PerAnswer+1)
	}
}

func TestAFenceOutlastsOthersThoughAnotherStoreListsItsSession(t *testing.T) {
	const both, single, owner = 10, 11, 20
	l := newLogAt(t, Version5)
	register := func(store, session uint64, again bool) error {
		return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: store, Address: "s:1"}, Session: session, RegisteredBefore: again})
	}
	require.NoError(t, errors.Join(register(1, single, false), register(1, both, false), register(2, both, true), l.timestampFor(both), register(1, owner, false)))
	for restart := range uint64(legacy.MaxStores + 9) {
		require.NoError(t, register(3, 100+restart, false))
	}
	require.ErrorIs(t, l.timestampFor(both), refusal.Fenced)
	require.ErrorIs(t, register(1, both, false), refusal.Fenced)
	require.ErrorIs(t, register(1, single, true), refusal.Fenced)
	require.NoError(t, errors.Join(l.timestampFor(owner), register(4, owner, true)))
}

func TestACopyOfAListedRecordFencesNoLiveStore(t *testing.T) {
	const original, copier = 10, 20
	for _, labels := range []map[string]string{nil, {"rack": "7"}} {
		l := newLogAt(t, Version5)
		require.NoError(t, errors.Join(l.registerAt("a:1", original), l.timestampFor(original)))
		record := l.listed(1)
		record.Labels = labels
		require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: record, Session: copier}))
		require.ErrorContains(t, l.timestampFor(copier), "SetStoreLabels")
		require.NoError(t, l.timestampFor(original))

		l.serve(3 * time.Second)
		require.NoError(t, l.timestampFor(copier), "it may be the store's next process after all")
		require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
	}
}

func TestAnAdministratorWaitsForTheOwnerButNotForItsOwnReports(t *testing.T) {
	t.Parallel()
	const original, admin = 10, 20
	l := newLogAt(t, Version5)
	require.NoError(t, errors.Join(l.registerAt("a:1", original), l.timestampFor(original)))
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "a:1"}, Session: admin, ByAdmin: true}))
	l.serve(5 * time.Second)
	require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Session: original}))
	l.reload()
	require.ErrorContains(t, l.timestampFor(admin), "SetStoreLabels")
	require.NoError(t, l.timestampFor(original))

	l.serve(3 * time.Second)
	require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Session: admin}))
	require.NoError(t, l.timestampFor(admin))
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
}

func TestARecreationThatItsStoreKnowsOfOutlastsAResetOfOtherKeys(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.giveUp()
	id := l.recreateAt("z").GetId()
	told := l.attend(3, 0).GetOrders()
	require.Len(t, told, 1)
	l.resetKeys("", "a")
	l.serve(time.Second)
	pending, _ := l.Orders(0, 1)
	require.Len(t, pending, 1, "only the order keeps the keys from being made anew twice")
	require.Equal(t, id, pending[0].GetId())
	l.carryOut(told[0])
	require.Equal(t, quarryv1.Order_OUTCOME_DONE, l.lastOutcome())
}
