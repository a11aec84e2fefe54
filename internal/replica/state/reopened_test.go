package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestAClusterThatOpensWithNoSurveyHasAPlanForStoresOfEveryRelease(t *testing.T) {
	l := newClosedLog(t)
	report := func() {
		require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 7, Session: 70, Surveys: new(quarryv1.Respondent)}))
		l.reload()
	}
	l.startFolder(7, 70, returning(1, nil))
	report()
	require.Nil(t, l.PlanPage(1, 7, 0).GetPlan())
	require.NoError(t, l.name(7))
	report()
	plan := l.PlanPage(1, 7, 0)
	require.NotZero(t, plan.GetPlan().GetGeneration())
	require.Empty(t, plan.GetPage().GetGrants())
	require.Empty(t, plan.GetPage().GetOutranked())
	require.NoError(t, l.message(BeginSurvey, new(quarryv1.BeginSurveyRequest)))
	require.Greater(t, l.Survey().GetSurvey(), plan.GetPlan().GetGeneration())
}

func TestARollOverrulesAnUntrueLostPoint(t *testing.T) {
	lost := newLog(t)
	lost.startFolder(7, 70, &quarryv1.Folder{Replicated: true})
	backup, early := lost.snapshot(), lost.allocate(AllocateTimestamps, 1)
	require.NoError(t, lost.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 1000, MaxWaitMillis: new(int64(0))}))
	lost.serve(time.Minute)
	point := lost.DescribeRetention().GetPoint()
	require.Greater(t, point, early)

	l := closedOn(t, backup, lost.now)
	folder := returning(1, lost.Roll(1, 7))
	folder.Mark.Registration = 1000
	l.startFolder(7, 71, folder)
	require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{7}, KeepFeeds: true}))
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{LostPoint: early}))
	require.Equal(t, point, l.DescribeRetention().GetDoubtfulUntil())
}

func TestIDsFromAfterTheLastRollAreNotHandedOutAgain(t *testing.T) {
	lost := newLog(t)
	lost.serve(time.Second)
	backup, seen := lost.snapshot(), counters.UsualIDFloor(lost.now+30*time.Minute.Milliseconds())
	require.NoError(t, lost.message(RaiseFloors, &quarryv1.RaiseFloorsRequest{RegionId: seen}))
	lost.serve(time.Minute)
	last := lost.allocate(AllocateIDs, 1<<20) + 1<<20 - 1

	l := closedOn(t, backup, lost.now)
	l.reload()
	request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 7, Address: "s:7"}, Session: 70, Folder: returning(1, nil), HighestRegionId: seen}
	l.registerOnConsent(request)
	require.NoError(t, l.name(7))
	require.Greater(t, l.allocate(AllocateIDs, 1), last)
}
