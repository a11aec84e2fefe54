package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
)

func TestALightClientsLookupWaitsForOneWindowHoweverManyAreGreedy(t *testing.T) {
	t.Parallel()
	const greedy, each, length = 8, 100, 400
	shared := turns{waiting: map[*session][]heldLookup{}}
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
	require.Zero(t, shared.weight)
	require.Empty(t, shared.waiting)
}
