package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
)

func TestNoSubscriberTakesASubscriptionThatAnAdministratorGaveToNobody(t *testing.T) {
	for version, want := range map[Version]error{Version6: nil, Newest: refusal.Denied} {
		l := newLogAt(t, version)
		require.NoError(t, l.save(saving{admin: "root"}))
		require.ErrorIs(t, l.save(saving{caller: "search", resume: 1}), want)
		require.NoError(t, l.save(saving{admin: "another", resume: 2}))
		require.NoError(t, l.save(saving{admin: "root", owner: "billing"}))
		require.NoError(t, l.save(saving{caller: "billing", resume: 3}))
	}
}
