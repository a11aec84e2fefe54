package probe

import (
	"context"
	"net"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

// freezing stops this whole process, for longer than a probe waits, before it answers.
type freezing struct {
	quarryv1.UnimplementedClusterServiceServer
}

func (freezing) Status(ctx context.Context, _ *quarryv1.StatusRequest) (*quarryv1.StatusResponse, error) {
	err := exec.CommandContext(context.WithoutCancel(ctx), "sh", "-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID").Run()
	time.Sleep(patienceTick) // A timer that is overdue goes first.
	return &quarryv1.StatusResponse{Phase: "recovering"}, err
}

func TestAnObserverThatStoodStillCallsNoReplicaUnreachable(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	quarryv1.RegisterClusterServiceServer(server, freezing{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	endpoints := []string{listener.Addr().String()}
	c, err := client.New(client.Config{Endpoints: endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	require.Equal(t, "recovering", Take(t.Context(), c, endpoints)[0].State())
}

func TestPatienceEndsAsADeadlineDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := WithPatience(t.Context(), time.Second)
		defer cancel()
		call, end := context.WithTimeout(ctx, time.Minute)
		defer end()
		<-call.Done()
		require.Equal(t, time.Second, time.Since(began))
		require.ErrorIs(t, call.Err(), context.DeadlineExceeded)
		require.ErrorIs(t, context.Cause(call), context.DeadlineExceeded)

		ctx, cancel = WithPatience(t.Context(), time.Second)
		cancel()
		<-ctx.Done()
		require.ErrorIs(t, ctx.Err(), context.Canceled)
	})
}
