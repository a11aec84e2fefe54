package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func (l *log) saveFor(destination, token, checkpoint uint64) error {
	given := &quarryv1.Subscription{Name: "s", FencingToken: token, Checkpoint: checkpoint, Destination: destination}
	return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: given})
}

func TestAGroupsPartsGoToOneDestination(t *testing.T) {
	l, w := newLogAt(t, rules.Version7), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	base := l.allocate(AllocateTimestamps, 100)
	w.renew(l)
	require.NoError(t, l.saveFor(13, w.tokens[1], base))
	require.Zero(t, l.subscription("s").GetDestination())

	l.version = rules.Version8
	require.NoError(t, l.saveFor(11, w.tokens[0], base+1))
	l.reload()
	w.renew(l)
	require.ErrorIs(t, l.saveFor(13, w.tokens[1], base+1), refusal.Invalid)
	require.Equal(t, base, l.subscription("s").GetCheckpoint())
	require.NoError(t, l.saveFor(0, w.tokens[0], base+1), "a part is opened with a save that gives none")
	require.ErrorIs(t, l.saveFor(0, w.tokens[1], base+1), refusal.Invalid)
	require.Equal(t, base, l.subscription("s").GetCheckpoint())
	require.NoError(t, l.saveFor(11, w.tokens[1], base+2))
	require.EqualValues(t, 11, l.subscription("s").GetDestination())

	require.NoError(t, l.save(saving{resume: 7}))
	require.ErrorIs(t, l.saveFor(13, w.tokens[1], 0), refusal.Fenced)
	require.NoError(t, l.saveFor(0, 7, base+1))
	require.EqualValues(t, 11, l.subscription("s").GetDestination())
	require.NoError(t, l.saveFor(13, 7, 0))
	require.EqualValues(t, 13, l.subscription("s").GetDestination())
}

func TestWorkersThatNameNoDestinationGoOnWhereALoneSubscriberLeftOff(t *testing.T) {
	l, w := newLogAt(t, rules.Version8), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	base := l.allocate(AllocateTimestamps, 100)
	require.NoError(t, l.save(saving{resume: 7}))
	require.NoError(t, l.saveFor(11, 7, base))
	require.NoError(t, l.saveFor(0, 7, base+1))
	w.renew(l)
	require.NoError(t, l.saveFor(0, w.tokens[0], base+2))
}

func TestPartsGoBackToTheCheckpointOnlyForAnotherDestination(t *testing.T) {
	l, w := newLogAt(t, rules.Version8), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	base := l.allocate(AllocateTimestamps, 100)
	w.renew(l)
	require.NoError(t, l.saveFor(11, w.tokens[0], base+9))
	require.NoError(t, l.save(saving{resume: 7}))
	for _, save := range []struct{ destination, leaves uint64 }{{11, base + 9}, {13, base}} {
		require.NoError(t, l.saveFor(save.destination, 7, base))
		require.Equal(t, save.leaves, l.subscription("s").GetParts()[0].GetCheckpoint())
	}
}
