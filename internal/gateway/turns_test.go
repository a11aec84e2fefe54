package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
)

func TestALightClientsLookupWaitsForOneWindowHoweverManyAreGreedy(t *testing.T) {
	t.Parallel()
	const greedy, each, length = 8, 100, 400
	shared := newTurns(nil)
	var atReplica []*request
	ask := func(client *session) {
		if r := (&request{session: client, length: length}); !shared.hold(r, nil) {
			atReplica = append(atReplica, r)
		}
	}
	for range greedy {
		client := new(session)
		for range each {
			ask(client)
		}
	}
	light := new(session)
	ask(light)
	for i := 0; i < len(atReplica); i++ {
		if atReplica[i].session == light {
			require.Less(t, i*wire.ReadWeight(length), 2*wire.ReadWindow)
		}
		for _, held := range shared.answered(atReplica[i]) {
			atReplica = append(atReplica, held.request)
		}
	}
	require.Len(t, atReplica, greedy*each+1)
	require.Zero(t, shared.spare.weight)
	require.Empty(t, shared.clients)
}

func TestHeavyClientsLeaveTheFirstLinkToLightOnes(t *testing.T) {
	t.Parallel()
	shared := newTurns(nil)
	first, _ := silentLink(t)
	second, _ := silentLink(t)
	require.Empty(t, append(shared.add(first), shared.add(second)...))
	heavy := new(session)
	for !shared.hold(&request{session: heavy, length: 400}, nil) {
		require.LessOrEqual(t, shared.windows[0].weight, turnWeight)
	}
	light := &request{session: new(session)}
	require.False(t, shared.hold(light, nil))
	require.Same(t, first, light.window.link)

	third, _ := silentLink(t)
	require.Equal(t, 1, shared.lacks())
	released := shared.add(third)
	require.Len(t, released, 1)
	require.Zero(t, shared.lacks())
	shared.answered(released[0].request)
	require.Equal(t, []bool{false, true}, []bool{shared.retire(third), shared.retire(third)})
	shared.answered(light)
	for _, kept := range []*link{first, first, second, second} {
		require.False(t, shared.retire(kept))
	}
}
