package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestASubscriberOverGRPCNeedNotKnowItsRange(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	c.Quarry("subscription", "create", "audit", "--prefix=user/")
	conn, err := grpc.NewClient(c.Replicas[0].Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	save := func(s *quarryv1.Subscription, resumeToken uint64) (start string, err error) {
		s.Name = "audit"
		saved, err := quarryv1.NewFeedRegistryServiceClient(conn).SaveSubscription(t.Context(), &quarryv1.SaveSubscriptionRequest{Subscription: s, ResumeToken: resumeToken})
		return string(saved.GetSubscription().GetRange().GetStart()), err
	}

	const token = 7
	start, err := save(&quarryv1.Subscription{}, token)
	require.NoError(t, err)
	require.Equal(t, "user/", start)
	start, err = save(&quarryv1.Subscription{FencingToken: token}, 0)
	require.NoError(t, err)
	require.Equal(t, "user/", start)

	_, err = save(&quarryv1.Subscription{Range: &quarryv1.KeyRange{}}, token)
	require.ErrorContains(t, err, "has the range user/ .. user0")
	_, err = save(&quarryv1.Subscription{}, 0)
	require.ErrorContains(t, err, "has the range", "a call that would create one of every key does not pass for this")
}
