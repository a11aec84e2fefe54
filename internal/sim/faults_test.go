package sim

import (
	"net"
	"net/rpc"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

// The ledger blames a replica for what it acknowledges in these periods, and in no other.
func TestTheLedgersAreToldWhenAReplicaIsInAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t.Context(), Config{Workload: workload.Default()})
		for i := range 3 {
			near, far := net.Pipe()
			server := rpc.NewServer()
			require.NoError(t, server.RegisterName(worker.Service, new(keeper.Keeper)))
			go server.ServeConn(far)
			p := &process{role: localcluster.RoleMeta, index: i, keeper: r.newLink(near)}
			defer p.keeper.hangUp()
			r.crew.replicas, r.crew.all = append(r.crew.replicas, p), append(r.crew.all, p)
		}
		r.director = newDirector(r)
		isolate := func(id, change int) time.Duration {
			time.Sleep(time.Second)
			require.NoError(t, r.director.changeFault(r.crew.replicas[id-1], workload.Isolate, change))
			return r.clock.Now()
		}
		firstLeft, secondLeft, firstBack := isolate(1, 1), isolate(2, 1), isolate(1, -1)
		require.Equal(t, []ledger.Cutoff{
			{Replica: 1, Period: measure.Period{From: firstLeft, To: firstBack}},
			{Replica: 2, Period: measure.Period{From: secondLeft, To: measure.Never}},
			{Replica: 3, Period: measure.Period{From: secondLeft, To: firstBack}},
		}, (&checker{run: r}).nextBriefing().Cutoffs)
	})
}
