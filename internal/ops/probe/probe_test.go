package probe

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

func TestAnEmptyReplicaIsNewerThanOneThatDidNotAnswer(t *testing.T) {
	silent, empty := Replica{Err: client.ErrUnavailable}, Replica{Status: new(quarryv1.StatusResponse)}
	require.Same(t, empty.Status, Replicas{silent, empty, silent}.Newest())
	require.Nil(t, Replicas{silent}.Newest())
	require.Nil(t, Replicas{}.Newest())
}

func TestOnlyAServerThatHangsUpIsSuspectedOfTLS(t *testing.T) {
	for hangsUp, want := range map[bool]string{true: "a server with TLS", false: "did not answer in time"} {
		synctest.Test(t, func(t *testing.T) {
			conn, err := grpc.NewClient("passthrough:///replica", grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
					ours, theirs := net.Pipe()
					go func() { _, _ = io.Copy(io.Discard, theirs) }()
					if hangsUp {
						time.AfterFunc(time.Millisecond, func() { _ = theirs.Close() })
					}
					return ours, nil
				}))
			require.NoError(t, err)
			defer conn.Close()
			_, err = quarryv1.NewClusterServiceClient(conn).Status(t.Context(), new(quarryv1.StatusRequest))
			require.Contains(t, Replica{Err: err}.Trouble(), want)
		})
	}
}
