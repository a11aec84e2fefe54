package test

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
)

func TestASurveyMakesSureThatTheOldClusterHasStopped(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){
		"a server that it cannot identify is not silence":   (*owners).strangerAtTheOldAddress,
		"a client that has not asked cannot finish it":      (*owners).finishedUnasked,
		"a replica without a majority vouches for no store": (*owners).oldClusterLacksAMajority,
	})
}

func (o *owners) strangerAtTheOldAddress() {
	address := o.now.Load().Endpoints()[0]
	o.refound(o.backups[0])
	listener, err := net.Listen("tcp", address)
	require.NoError(o.t, err)
	stranger := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: patience}}
	stranger.StartTLS()
	defer stranger.Close()
	o.startNode(2)
	survey := []string{"survey", "--stores=2", "--give-up-keys"}
	o.now.Load().refuses("add --unrelated", survey...)
	require.Contains(o.t, o.quarry(append(survey, "--unrelated", address)...), "The cluster is open")
}

func (o *owners) finishedUnasked() {
	o.kill(2)
	o.now.Store(restored(o.t, o.backups[0]))
	o.startNode(2)
	o.now.Load().refuses("still runs", "survey", "--stores=2", "--give-up-keys")
	conn, err := dial.GRPC(o.now.Load().Endpoints()[0], nil, security.Replica)
	require.NoError(o.t, err)
	defer conn.Close()
	surveys := quarryv1.NewSurveyServiceClient(conn)
	status, err := surveys.GetSurvey(o.t.Context(), new(quarryv1.GetSurveyRequest))
	require.NoError(o.t, err)
	_, err = surveys.FinishSurvey(o.t.Context(), &quarryv1.FinishSurveyRequest{Plan: status.GetPlan().GetId(), GiveUpKeys: true})
	require.ErrorContains(o.t, err, "upgrade it")
}

func (o *owners) oldClusterLacksAMajority() {
	old := o.now.Load()
	status, err := old.Client.Status(o.t.Context(), old.Endpoints()[0])
	require.NoError(o.t, err)
	o.refound(o.backups[0])
	listener, err := net.Listen("tcp", old.Endpoints()[0])
	require.NoError(o.t, err)
	server := grpc.NewServer()
	quarryv1.RegisterClusterServiceServer(server, onlyStatus{status: status})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	o.startNode(1)
	o.now.Load().refuses("cannot say which stores it has removed", "survey", "--stores=1", "--yes")
	server.Stop()
	o.quarry("survey", "--stores=1", "--yes")
}

// onlyStatus answers what a replica without a majority can.
type onlyStatus struct {
	quarryv1.UnimplementedClusterServiceServer
	status *quarryv1.StatusResponse
}

func (s onlyStatus) Status(context.Context, *quarryv1.StatusRequest) (*quarryv1.StatusResponse, error) {
	return s.status, nil
}
