package reading

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/serving/budget"
)

// slowStream takes a whole pulse for each response.
type slowStream struct{}

func (slowStream) Keep([]byte) {}

func (slowStream) Send(int) error {
	time.Sleep(watchPulse)
	return nil
}

func TestAWatcherIsSentAllThatItsReplicaHasBeforeItWaitsForTheNextProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSplitting(t, 0)
		for range 300 {
			s.split()
		}
		began := s.state.Map.Position()
		for range 3 * changesPerRound / len(s.regions) {
			s.report(s.regions, (*regionmap.Writer).Hinted)
		}
		s.Budget = budget.New(budgetLimits(), s.answerRound)
		s.Budget.SetShares(1, 1)
		ctx, leave := s.Budget.Join(context.Background())
		defer leave()
		caller := s.NewCaller(OverGRPC, budget.ClientOf(ctx), nil)
		w := &watcher{Service: s.Service, changesOnly: true, after: began, began: began, whole: began, recovery: s.state.Recovery()}
		require.NoError(t, w.follow(ctx, &caller, slowStream{}))
		require.Equal(t, s.state.Map.Position(), w.whole)
	})
}
