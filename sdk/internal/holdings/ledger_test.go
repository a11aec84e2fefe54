package holdings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
)

var whole = region.Region{ID: 1, Range: rangeOf(0, keyCount), Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1, 2}}

// registered returns a new folder of cluster 1 that has adopted its first plan.
func registered(id uint64, grants ...client.Grant) holdings.Ledger {
	l := holdings.Ledger{}.Register(holdings.Session{Store: id, Cluster: 1, Registration: 1}, false).Next
	return l.Adopt(&client.Plan{PlanName: client.PlanName{Cluster: 1, Generation: 1}, Grants: grants}).Next
}

// surveyed returns a folder that has answered a survey, and has adopted a plan that leaves it alone.
func surveyed(t *testing.T, l holdings.Ledger, survey uint64, roster ...uint64) holdings.Ledger {
	edit, err := l.Join(survey)
	require.NoError(t, err)
	return edit.Next.Adopt(&client.Plan{PlanName: client.PlanName{Cluster: l.Session.Cluster, Generation: survey, Roster: roster}}).Next
}

func TestAFolderSavesNothingInAnotherClusterUntilItJoinsItsSurvey(t *testing.T) {
	own := surveyed(t, registered(1, client.Grant{Region: whole}), 5, 1, 2)
	visitor := own.Register(holdings.Session{Store: 1, Cluster: 2, Registration: 7}, true).Next
	require.Equal(t, own.Folder, visitor.Discard(9).Next.Folder)
	require.False(t, visitor.Active())
	for _, survey := range []uint64{4, 5} {
		_, err := visitor.Join(survey)
		require.Error(t, err)
	}

	joined, err := visitor.Join(6)
	require.NoError(t, err)
	require.EqualValues(t, 2, joined.Next.Cluster)
	require.EqualValues(t, 7, joined.Next.Registration)
	require.False(t, joined.Next.Resume().Next.Active(), "only a plan lets it serve")
	require.False(t, joined.Next.Register(own.Session, false).Next.Active(), "nor does it serve the old cluster")

	planned := surveyed(t, visitor, 6, 1)
	require.True(t, planned.Active())
	require.Equal(t, []uint64{1}, planned.Claims[0].Peers)
}

func TestNoClaimOutlastsAPlanThatDidNotAskForIt(t *testing.T) {
	l := registered(1, client.Grant{Region: whole}).Adopt(&client.Plan{PlanName: client.PlanName{Cluster: 1, Generation: 3}}).Next
	require.Equal(t, []client.Claim{{Region: whole, Spare: true, Generation: 1}}, l.List())
	require.True(t, l.Vacant())
}

func TestAClaimThatAPlanKeptIsASpareAfterItsReceipt(t *testing.T) {
	released, err := registered(1, client.Grant{Region: whole}).Release(whole, 2, 77, 0)
	require.NoError(t, err)
	require.False(t, released.Next.Vacant())
	forgotten, err := released.Next.Forget(released.Next.Claims[0])
	require.NoError(t, err)
	require.Equal(t, []region.Range{whole.Range}, forgotten.Clear)

	kept := surveyed(t, released.Next, 2, 1, 2)
	forgotten, err = kept.Forget(kept.Claims[0])
	require.NoError(t, err)
	require.Empty(t, forgotten.Clear)
	require.Equal(t, []client.Claim{{Region: kept.Claims[0].Region, Taker: 2, Spare: true, Generation: 1}}, forgotten.Next.List())
}

func TestAClaimThatAPlanKeptReturnsIfItsTakerIsGone(t *testing.T) {
	released, err := registered(1, client.Grant{Region: whole}).Release(whole, 2, 77, 5)
	require.NoError(t, err)
	require.EqualValues(t, 1, released.Next.List()[0].Generation)

	back, want := surveyed(t, released.Next, 2, 1), whole
	want.Term, want.Epoch.ConfVer, want.Peers = whole.Term+2, whole.Epoch.ConfVer+1, []uint64{1}
	require.Equal(t, []*holdings.Claim{{Region: want, State: holdings.Owned, Released: 5}}, back.Claims)
	_, err = back.Send(released.Next.Claims[0])
	require.Error(t, err)
}

func TestAMoveIsNamedByItsOwnIDAndGuardedByItsEpoch(t *testing.T) {
	l, stale := registered(1, client.Grant{Region: whole}), whole
	released, err := l.Release(whole, 2, 77, 0)
	require.NoError(t, err)
	require.EqualValues(t, 77, released.Next.Claims[0].Move)
	stale.Epoch.ConfVer++
	_, err = l.Release(stale, 2, 78, 0)
	require.ErrorIs(t, err, client.ErrOutdated)
	_, err = released.Next.Release(whole, 2, 78, 0)
	require.ErrorIs(t, err, client.ErrOutdated)
}

func TestARegionKeepsTheTimeOfItsLastRelease(t *testing.T) {
	low, high := whole, whole
	low.ID, low.Range, high.Range = 2, rangeOf(0, 1), rangeOf(1, keyCount)
	giver, taker := registered(1, client.Grant{Region: low}, client.Grant{Region: high}), registered(2)
	var taken []region.Region
	for i, r := range []region.Region{low, high} {
		released, err := giver.Release(r, 2, r.ID, region.Timestamp(9-i))
		require.NoError(t, err)
		sent, err := released.Next.Send(released.Next.Claims[i])
		require.NoError(t, err)
		edit, err := taker.Take(&sent, false)
		require.NoError(t, err)
		taker, taken = edit.Next, append(taken, sent.Region)
	}
	merged, err := taker.Reshape(taken, []region.Region{whole})
	require.NoError(t, err)
	split, err := merged.Next.Reshape([]region.Region{whole}, taken)
	require.NoError(t, err)
	for _, spare := range split.Next.Register(holdings.Session{Store: 3, Cluster: 1}, false).Next.List() {
		require.EqualValues(t, 9, spare.Released)
	}
}

func TestSurveysRiseAboveTheSparesOfAFolderThatRejoins(t *testing.T) {
	own := registered(1, client.Grant{Region: whole})
	rejoined := own.Register(holdings.Session{Store: 3, Cluster: 2}, true).Next
	require.True(t, rejoined.List()[0].Spare)
	require.GreaterOrEqual(t, rejoined.Standing().Survey, rejoined.List()[0].Generation)
	require.EqualValues(t, 2, rejoined.Cluster, "it is saved at once, so the store can restart in a closed cluster")
}

func TestWhatWasDiscardedTravelsWithARegion(t *testing.T) {
	offer, err := registered(1, client.Grant{Region: whole}).Discard(9).Next.Offer(whole, 2)
	require.NoError(t, err)
	taken, err := registered(2).Take(&offer, false)
	require.NoError(t, err)
	gone, some := taken.Next.Expired(region.Range{}, 8)
	require.True(t, some)
	require.Equal(t, whole.Range, gone)
	_, some = taken.Next.Expired(region.Range{}, 9)
	require.False(t, some)

	offer.Cluster++
	require.ErrorContains(t, registered(2).Admit(&offer), "another cluster")
}

func TestAFolderWithNoPlanOwnsNothingUntilItIsGrantedItsKeys(t *testing.T) {
	led, leaving := whole, whole
	led.Range, leaving.Range, leaving.Leader, leaving.Term = rangeOf(0, 1), rangeOf(2, 3), 2, 2
	earlier := holdings.Earlier{Store: 1, Regions: []holdings.EarlierRegion{{Region: leaving, Leaving: true}, {Region: led}}}
	l, _ := earlier.Import()
	l = l.Register(holdings.Session{Store: 1, Cluster: 1, Registration: 1}, false).Next
	require.Equal(t, []client.Claim{{Region: led, Doubted: true}, {Region: leaving, Taker: 2, Doubted: true}}, l.List())
	require.Equal(t, client.Standing{KeepsClaims: true, Cluster: 1, Doubts: true}, l.Standing())
	_, err := l.Release(led, 2, 77, 0)
	require.ErrorIs(t, err, client.ErrOutdated)

	l = surveyed(t, l, 1, 1, 2)
	require.Equal(t, []holdings.State{holdings.Spare, holdings.Spare}, []holdings.State{l.Claims[0].State, l.Claims[1].State})
}
