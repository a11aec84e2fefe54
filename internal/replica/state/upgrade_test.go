package state

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// fromEachVersion runs a test on a log of each earlier version. A stored one goes straight from there to the newest.
func fromEachVersion(t *testing.T, first Version, test func(t *testing.T, l *log)) {
	for version := first; version < Newest; version++ {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) { test(t, newLogAt(t, version)) })
	}
}

func TestAProcessFromBeforeTheUpgradeRunsOnUntilItIsReplaced(t *testing.T) {
	const original, successor = 10, 20
	for _, address := range []string{"s:1", "elsewhere:1"} {
		fromEachVersion(t, Version2, func(t *testing.T, l *log) {
			require.NoError(t, l.registerAt("s:1", original))
			l.version = Newest
			require.NoError(t, l.timestampFor(original))
			require.ErrorIs(t, l.registerAt(address, successor), refusal.Unavailable)
			l.serve(3 * time.Second)
			require.NoError(t, l.registerAt(address, successor))
			require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
			require.NoError(t, l.timestampFor(successor))
		})
	}
}

// Version 1 kept no sessions, so nothing shows whether this process is still the store's.
func TestAProcessThatRegisteredAtVersion1CannotRunBesideItsSuccessor(t *testing.T) {
	const original, successor = 10, 20
	l := newLogAt(t, Version1)
	require.NoError(t, l.registerAt("s:1", original))
	l.version = Newest
	l.serve(3 * time.Second)
	require.NoError(t, errors.Join(l.registerAt("s:1", successor), l.timestampFor(successor), l.timestampFor(0)))
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
}

// restartAt registers a store's next process, which from version 6 on waits for the last one's silence.
func (l *log) restartAt(address string, session uint64) error {
	if l.version >= Version6 {
		l.serve(3 * time.Second)
	}
	return l.registerAt(address, session)
}

func TestAFenceOutlastsTheUpgrade(t *testing.T) {
	const fenced, owner = 10, 20
	fromEachVersion(t, Version3, func(t *testing.T, l *log) {
		require.NoError(t, errors.Join(l.registerAt("s:1", fenced), l.timestampFor(fenced), l.restartAt("s:1", owner), l.timestampFor(owner)))
		l.version = Newest
		l.serve(time.Minute)
		require.ErrorIs(t, l.timestampFor(fenced), refusal.Fenced)
		require.ErrorIs(t, l.registerAt("s:1", fenced), refusal.Fenced)
		require.NoError(t, l.timestampFor(owner))
	})
}

// Version 2 fenced nobody at the same address.
func TestAStoreThatRestartedBeforeTheUpgradeKeepsItsLastProcess(t *testing.T) {
	const ended, running = 10, 20
	fromEachVersion(t, Version2, func(t *testing.T, l *log) {
		require.NoError(t, errors.Join(l.registerAt("s:1", ended), l.timestampFor(ended), l.restartAt("s:1", running)))
		l.pass(time.Minute)
		require.NoError(t, l.timestampFor(running))
		l.version = Newest
		require.NoError(t, l.timestampFor(running))
		require.ErrorIs(t, l.timestampFor(ended), refusal.Fenced)
	})
}

func TestAResetMendsAMapThatWasWreckedAtVersion1(t *testing.T) {
	l := newLogAt(t, Version1)
	left, right := report(1, "", "m"), report(2, "m", "")
	l.announce(left, right)
	l.announce(report(9, "", "", func(r *region.Report) { r.Epoch.Version, r.Bytes = math.MaxUint64, math.MaxUint64 }))
	require.EqualValues(t, 9, l.spanAt(nil).ID)
	l.version = Newest
	l.resetKeys("", "")
	l.announce(left, right)
	require.Equal(t, []uint64{1, 2}, []uint64{l.spanAt(nil).ID, l.spanAt([]byte("m")).ID})
}
