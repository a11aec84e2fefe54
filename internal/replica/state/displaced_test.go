package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/legacy"
)

func newer(r *region.Report) { r.Epoch, r.Term = region.Epoch{Version: 50, ConfVer: 1}, 1 }

// cutUp gives store 2 so many regions from "m" on, between two of store 1.
func (l *log) cutUp(count int) {
	raise := func(r *region.Report) { r.Epoch.Version++ }
	key := func(i int) string { return fmt.Sprintf("m%04d", i) }
	pieces := []region.Report{report(2, "m", key(0), ledBy(2), raise)}
	for i := range count {
		pieces = append(pieces, report(uint64(100+i), key(i), key(i+1), ledBy(2), raise))
	}
	l.announce(append(pieces, report(3, key(count), "", ledBy(2, 1), raise))...)
	l.announce(report(3, key(count), "", ledBy(1, 2), raise, func(r *region.Report) { r.Term++ }))
}

func TestAStoreThatWasNotAskedAboutItsDisplacedRegionsGoesOnlyWithItsKeys(t *testing.T) {
	wrong := func(l *log) { l.announce(report(9, "m", "", ledBy(1), newer)) }
	share := func(l *log) {
		l.announce(report(2, "m", "", ledBy(2, 1), func(r *region.Report) { r.Epoch.ConfVer++ }))
	}
	for name, row := range map[string]struct {
		happens func(*log)
		refused bool
	}{
		"a wrong report":        {wrong, true},
		"one under the same ID": {func(l *log) { l.announce(report(2, "m", "", ledBy(1), func(r *region.Report) { r.Epoch.ConfVer++ })) }, true},
		"one that moves the ID": {func(l *log) { l.announce(report(2, "a", "b", ledBy(1), newer)) }, true},
		"one by a peer":         {func(l *log) { share(l); wrong(l) }, true},
		"a wide one":            {func(l *log) { l.cutUp(40); l.announce(report(9, "", "", ledBy(1), newer)) }, true},
		"one after a reset":     {func(l *log) { l.resetKeys("m", ""); wrong(l) }, true},
		"it has answered since": {func(l *log) { wrong(l); l.serve(30 * time.Second); l.answer(2) }, false},
		"a takeover":            {func(l *log) { share(l); l.announce(report(2, "m", "", ledBy(1), newer)) }, false},
		"a takeover, then a split": {func(l *log) {
			share(l)
			l.announce(report(9, "m", "n", ledBy(1, 2), newer), report(2, "n", "", ledBy(1, 2), newer))
		}, false},
		"a reset of other keys": {func(l *log) { l.resetKeys("", "a") }, false},
		"its answer was to an earlier roll call": {func(l *log) {
			l.resetKeys("", "a")
			wrong(l)
			l.answer(2)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			l, _, _ := newHalvedLog(t)
			row.happens(l)
			l.serve(30 * time.Second)
			l.reload()
			if err := l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 2}); row.refused {
				require.ErrorContains(t, err, "before it could be asked")
			} else {
				require.NoError(t, err)
			}
			l.giveUp()
		})
	}
}

func TestWhatAResetDisplacedIsListedUntilItsStoreAnswers(t *testing.T) {
	l, _, right := newHalvedLog(t)
	l.announce(report(9, "m", "", ledBy(3), newer))
	require.Empty(t, l.listed(2).GetDisplaced(), "the map still keeps older copies out")
	before := l.listed(1).GetForgottenAt()
	l.resetKeys("m", "")
	l.reload()
	require.NotEqual(t, before, l.listed(1).GetForgottenAt())
	require.Empty(t, l.listed(1).GetDisplaced())
	require.Len(t, l.listed(3).GetDisplaced(), 1)
	require.Equal(t, wire.CopyToProto(&right.Region).String(), l.listed(2).GetDisplaced()[0].String())
	l.answer(2)
	require.Empty(t, l.listed(2).GetDisplaced())
}

func TestManyDisplacedRegionsAreJoined(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.cutUp(legacy.MaxDisplaced)
	l.resetKeys("", "")
	all := region.Region{Range: region.Range{Start: []byte("m"), End: []byte("m0256")}, Epoch: region.Epoch{Version: 2}}
	require.Len(t, l.listed(2).GetDisplaced(), 1)
	require.Equal(t, all, wire.RegionFromProto(l.listed(2).GetDisplaced()[0]))
}

func TestADisplacedRegionReturnsHoweverOftenAnOlderCopyWasReported(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	piece := report(9, "m", "x", ledBy(2), newer)
	l.announce(piece, report(2, "x", "", ledBy(2), newer))
	l.resetKeys("m", "")
	for counter := range uint64(3) {
		l.announce(report(2, "m", "", ledBy(3), func(r *region.Report) { r.Counter = counter }))
	}
	stranger := piece
	ledBy(1)(&stranger)
	l.announce(stranger)
	require.EqualValues(t, 3, l.spanAt([]byte("m")).Leader)
	l.announce(piece)
	require.EqualValues(t, 2, l.spanAt([]byte("m")).Leader)
}

func TestAPieceThatWasMovingReturnsHoweverOftenAnOlderCopyWasReported(t *testing.T) {
	for name, row := range map[string]struct {
		happens func(*log)
		returns bool
	}{
		"its giver is awaited":         {func(l *log) { l.answer(1) }, true},
		"its giver has named it":       {func(l *log) { l.answer(1); l.answer(2, keyRange("m", "x")) }, true},
		"its giver has been given up":  {func(l *log) { l.giveUp() }, true},
		"its giver names other keys":   {func(l *log) { l.answer(2, keyRange("x", "")) }, false},
		"only its reporter names it":   {func(l *log) { l.answer(2); l.answer(1, keyRange("m", "x")) }, false},
		"its reporter gives no answer": {func(l *log) { require.NoError(l, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 1})) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			l, _, _ := newHalvedLog(t)
			split := func(r *region.Report) { r.Epoch, r.Term = region.Epoch{Version: 7, ConfVer: 8}, 8 }
			l.announce(report(9, "m", "x", ledBy(2, 1), split), report(2, "x", "", ledBy(2), split))
			l.resetKeys("m", "")
			for counter := range uint64(3) {
				l.announce(report(2, "m", "", ledBy(3), func(r *region.Report) { r.Counter = counter }))
			}
			row.happens(l)
			l.announce(report(9, "m", "x", ledBy(1, 2), split, func(r *region.Report) { r.Term++ }))
			require.Equal(t, row.returns, l.spanAt([]byte("m")).Leader == 1)
		})
	}
}

func TestWhatWasDisplacedFromAStoreThatIsGivenUpStaysListed(t *testing.T) {
	reset := func(l *log) { l.resetKeys("", "") }
	for name, row := range map[string]struct {
		happens func(*log)
		listed  bool
	}{
		"a reset before":    {func(l *log) { reset(l); l.giveUp() }, true},
		"a reset after":     {func(l *log) { l.giveUp(); reset(l) }, true},
		"a wrong report":    {func(l *log) { l.giveUp(); l.announce(report(9, "m", "", ledBy(1), newer)); reset(l) }, true},
		"a wide one":        {func(l *log) { l.cutUp(40); l.giveUp(); l.announce(report(9, "", "", ledBy(1), newer)); reset(l) }, true},
		"it named its copy": {func(l *log) { reset(l); l.answer(2, keyRange("m", "")) }, true},
		"its keys were made anew": {func(l *log) {
			l.giveUp()
			l.recreateAt("m")
			l.carryOut(l.answer(3)[0])
			reset(l)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			l, _, _ := newHalvedLog(t)
			l.resetKeys("", "a")
			before := l.listed(1).GetForgottenAt()
			row.happens(l)
			l.giveUp()
			l.reload()
			require.Equal(t, row.listed, len(l.listed(2).GetDisplaced()) > 0)
			require.GreaterOrEqual(t, l.listed(2).GetLostAt(), before)
		})
	}
}

func TestTheListSaysThatStoresMayBeMissingOnlyAfterAForcedRecovery(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	l.resetKeys("", "")
	require.False(t, l.listed(1).GetRestored())
	l.open(7)
	require.True(t, l.listed(1).GetRestored())
}

func TestTheListSaysWhichRollCallsFollowedTheLastForcedRecovery(t *testing.T) {
	l, _, _ := newHalvedLog(t)
	for lineage := range uint64(3) {
		l.now = max(l.now, EpochMillis) + time.Hour.Milliseconds()
		l.resetKeys("", "")
		before := l.listed(1).GetForgottenAt()
		l.open(lineage + 1)
		require.Less(t, before, l.listed(1).GetRestoredAt())
		require.Less(t, l.listed(1).GetRestoredAt(), l.listed(1).GetForgottenAt())
	}
}
