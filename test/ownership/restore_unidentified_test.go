package ownership

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/test/harness"
)

func TestASurveyMakesSureThatTheOldClusterHasStopped(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){
		"a server that it cannot identify is not silence":  strangerAtTheOldAddress,
		"no client can finish it once the old one is back": oldClusterReturns,
		"a replica without a majority counts":              oldClusterLacksAMajority,
	})
}

func strangerAtTheOldAddress(o *harness.Owners) {
	address := o.Now.Load().Endpoints()[0]
	o.Refound(o.Backups[0])
	listener, err := net.Listen("tcp", address)
	require.NoError(o.T, err)
	stranger := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: harness.Patience}}
	stranger.StartTLS()
	defer stranger.Close()
	o.StartNode(2)
	survey := []string{"survey", "--stores=2", "--give-up-keys"}
	o.Now.Load().Refuses("add --unrelated", survey...)
	require.Contains(o.T, o.Quarry(append(survey, "--unrelated", address)...), "The cluster is open")
}

func oldClusterReturns(o *harness.Owners) {
	old := o.Now.Load()
	o.Kill(2)
	o.Now.Store(harness.Restored(o.T, o.Backups[0]))
	o.StartNode(2)
	whileStopped(old, func() { o.Now.Load().Refuses("no store owns", "survey", "--stores=2", "--yes") })
	conn, err := dial.GRPC(o.Now.Load().Endpoints()[0], nil, security.Replica)
	require.NoError(o.T, err)
	defer conn.Close()
	surveys := quarryv1.NewSurveyServiceClient(conn)
	status, err := surveys.GetSurvey(o.T.Context(), new(quarryv1.GetSurveyRequest))
	require.NoError(o.T, err)
	_, err = surveys.FinishSurvey(o.T.Context(), &quarryv1.FinishSurveyRequest{Plan: status.GetPlan().GetId(), GiveUpKeys: true})
	require.ErrorContains(o.T, err, "still runs at "+old.Endpoints()[0])
}

func oldClusterLacksAMajority(o *harness.Owners) {
	old := o.Now.Load()
	status, err := old.Client.Status(o.T.Context(), old.Endpoints()[0])
	require.NoError(o.T, err)
	o.Refound(o.Backups[0])
	listener, err := net.Listen("tcp", old.Endpoints()[0])
	require.NoError(o.T, err)
	server := grpc.NewServer()
	quarryv1.RegisterClusterServiceServer(server, onlyStatus{status: status})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	o.StartNode(1)
	o.Now.Load().Refuses("still runs at", "survey", "--stores=1", "--yes")
	server.Stop()
	o.Quarry("survey", "--stores=1", "--yes")
}

// onlyStatus answers what a replica without a majority can.
type onlyStatus struct {
	quarryv1.UnimplementedClusterServiceServer
	status *quarryv1.StatusResponse
}

func (s onlyStatus) Status(context.Context, *quarryv1.StatusRequest) (*quarryv1.StatusResponse, error) {
	return s.status, nil
}
