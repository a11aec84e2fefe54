package test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
)

func TestASurveyMakesSureThatTheOldClusterHasStopped(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){
		"a server that it cannot identify is not silence": (*owners).strangerAtTheOldAddress,
		"a client that has not asked cannot finish it":    (*owners).finishedUnasked,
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
