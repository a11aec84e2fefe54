package state

import (
	"errors"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

var advisedFloor = regexp.MustCompile("--(time|id)-floor ([^ `]+)")

// registerOnConsent registers a store that must be refused at first, after raising the floors as the refusal advises.
func (l *log) registerOnConsent(request *quarryv1.RegisterStoreRequest) {
	l.raiseAsAdvised(l.message(RegisterStore, request))
	require.NoError(l, l.message(RegisterStore, request))
}

func (l *log) raiseAsAdvised(refused error) {
	require.ErrorContains(l, refused, "quarry raise-floors")
	floors := new(quarryv1.RaiseFloorsRequest)
	for _, advised := range advisedFloor.FindAllStringSubmatch(refused.Error(), -1) {
		var err error
		if advised[1] == "id" {
			floors.RegionId, err = strconv.ParseUint(advised[2], 10, 64)
		} else {
			var at time.Time
			at, err = time.Parse(time.RFC3339, advised[2])
			floors.Timestamp = uint64(region.TimestampAt(at))
		}
		require.NoError(l, err)
	}
	require.NoError(l, l.message(RaiseFloors, floors))
}

func boundOf(id uint64, bound region.Timestamp) *quarryv1.RegisterStoreRequest {
	return &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, HighestTimestamp: uint64(bound)}
}

func TestNoStoreMovesACounterPastTheNextRestoresFloor(t *testing.T) {
	for _, closed := range []bool{false, true} {
		for _, lead := range []time.Duration{0, time.Second, 50 * time.Second, 2 * time.Minute, 3 * time.Minute, 30 * time.Minute, 2 * time.Hour} {
			for _, flag := range []string{"--id-floor", "--time-floor"} {
				l := newLog(t)
				backup := l.snapshot()
				if closed {
					l = closedOn(t, backup, l.now)
				}
				used, limit := Floors{ID: counters.UsualIDFloor(l.now + lead.Milliseconds())}, counters.MaxSlack
				if closed {
					limit = counters.ClockMargin
				}
				if flag == "--time-floor" {
					used, limit = Floors{Timestamp: counters.TimestampAt(l.now + lead.Milliseconds())}, counters.FloorLead+counters.MaxSlack
				}
				request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, HighestRegionId: used.ID, HighestTimestamp: uint64(used.Timestamp)}
				began, err := l.now, l.message(RegisterStore, request)
				for ; errors.Is(err, refusal.Unavailable); err = l.message(RegisterStore, request) {
					require.LessOrEqual(t, l.now-began, counters.MaxSlack.Milliseconds())
					l.serve(time.Second)
				}
				next := closedOn(t, backup, l.now+10).Issued()
				require.Greater(t, next.ID, l.Issued().ID, "%s by %v", flag, lead)
				require.Greater(t, next.Timestamp, l.Issued().Timestamp, "%s by %v", flag, lead)
				if lead > limit {
					require.ErrorContains(t, err, "quarry raise-floors "+flag)
					l.raiseAsAdvised(err)
					err = l.message(RegisterStore, request)
				}
				require.NoError(t, err, "%s by %v", flag, lead)
				require.GreaterOrEqual(t, l.Issued().ID, used.ID)
				require.GreaterOrEqual(t, l.Issued().Timestamp, used.Timestamp)
			}
		}
	}
}

func TestVersion8PassesEveryIDThatALoweredCounterForgot(t *testing.T) {
	for _, from := range []Version{Version6, Version7} {
		// One log stands for the cluster before its counter was lowered, and the other for it afterwards.
		ahead, lowered := newLogAt(t, from), newLogAt(t, from)
		lowered.allocate(AllocateIDs, 1)
		backup := lowered.snapshot()
		forgotten := ahead.allocate(AllocateIDs, 1000) + 999
		lowered.version = Version8
		lowered.serve(time.Second)
		first := lowered.allocate(AllocateIDs, 1)
		require.Greater(t, first, forgotten)
		require.Equal(t, first+1, lowered.allocate(AllocateIDs, 1), "it jumps once")
		require.Greater(t, closedOn(t, backup, lowered.now+1000).Issued().ID, lowered.Issued().ID)
	}
	require.EqualValues(t, 1, newLog(t).allocate(AllocateIDs, 1), "a new cluster has forgotten none")
}

func TestALateStoreThatUsedTheLastIDCausesNoJump(t *testing.T) {
	l := newClosedLog(t)
	l.registerBound(1, 0)
	require.NoError(t, l.name(1))
	last := l.allocate(AllocateIDs, 1)
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "s:2"}, Session: 20, HighestRegionId: last}))
	require.Equal(t, last+1, l.allocate(AllocateIDs, 1))
}

func TestVersion9RepeatsNoStepOfVersion8(t *testing.T) {
	l := newLogAt(t, Version8)
	first := l.allocate(AllocateIDs, 1)
	l.version = Version9
	require.Equal(t, first+1, l.allocate(AllocateIDs, 1))
}
