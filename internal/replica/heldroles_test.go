package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAnOutdatedReportIsToldTheRolesThatTheMapHolds(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	for id := uint64(1); id <= 2; id++ {
		require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: id, Address: "s:1"}))
	}
	newer := piece(1, "", "", 2)
	newer.Region.Learners, newer.Region.Lagging = []uint64{2}, []uint64{2}
	stream, err := mapService(t, cluster.Endpoints[0]).Report(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{report(newer), report(piece(1, "", "", 1))}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	held := response.GetAnswers()[1].GetHeld().GetRegion()
	require.Equal(t, [][]uint64{{2}, {2}}, [][]uint64{held.GetLearners(), held.GetLagging()})
}
