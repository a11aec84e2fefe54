package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAClientThatHasLostEveryReplicaAsksGuidesEverMoreSeldomAndFollowsAHint(t *testing.T) {
	for _, handshakes := range []bool{false, true} {
		w := newWorld(Config{Endpoints: []string{"r1"}, Handshakes: handshakes}, 3, 2)
		w.run(time.Second, nil)
		w.Hint([]string{"r9"})
		w.run(time.Minute, nil)
		require.Empty(t, w.guides)
		require.Nil(t, w.find(Way{Address: "r9"}))

		for _, id := range w.members {
			w.servers[replicaAt(id)].health, w.servers[replicaAt(id+3)] = dead, new(server)
		}
		w.members = []uint64{4, 5, 6}
		w.elect(4)
		w.run(2*time.Minute, nil)
		require.InDelta(t, 8, len(w.guides), 3)
		require.Subset(t, w.guides, []Guide{{"g0", true}, {"g1", true}})

		w.Hint([]string{"r5"})
		w.guides = nil
		w.run(time.Minute, nil)
		require.Equal(t, "r4", w.orders.Leader.Direct.Address)
		require.ElementsMatch(t, []string{"r4", "r5", "r6"}, w.Members())
		require.Empty(t, w.guides)
	}
}
