package security

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestClientsLeaveAServerDescriptorsForItsOwnDials(t *testing.T) {
	t.Parallel()
	const descriptors = 256
	self, err := os.Executable()
	require.NoError(t, err)
	limited := filepath.Join(t.TempDir(), "limited")
	// Another process writes it, since a file that this one has had open may still be open in a child.
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", descriptors, self)
	require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, limited, script).Run())
	c := harness.StartCluster(t, localcluster.Config{Binary: limited, Replicas: 1})

	// crowd opens more connections than the server could, and returns how it answered the first and the last.
	crowd := func(server *localcluster.Process, protocol string, op wire.Op) (first, last error) {
		for i := range descriptors {
			conn, err := dial.Framed(t.Context(), server.Addr, nil, security.Feed, protocol)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			if last = firstAnswer(conn, op); i == 0 {
				first = last
			}
			require.NotErrorIs(t, last, os.ErrDeadlineExceeded)
		}
		return first, last
	}

	feed, err := c.StartFeed()
	require.NoError(t, err)
	first, last := crowd(feed, feedwire.Protocol, feedwire.OpSubscribe)
	require.NotErrorIs(t, first, refusal.Overloaded)
	require.ErrorIs(t, last, refusal.Overloaded)
	conn, err := dial.GRPC(feed.Addr, nil, security.Feed)
	require.NoError(t, err)
	defer conn.Close()
	stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(t.Context(), new(quarryv1.SubscribeRequest))
	require.NoError(t, err)
	_, err = stream.Recv()
	require.ErrorContains(t, err, "no file descriptor")

	// A gateway refuses a request that names no replica, and hangs up on a client too many.
	first, last = crowd(c.AddGateway(), wire.GatewayProtocol, wire.OpStatus)
	require.ErrorIs(t, first, refusal.Invalid)
	require.Error(t, last)
	require.NotErrorIs(t, last, refusal.Invalid)
}

func firstAnswer(conn net.Conn, op wire.Op) error {
	_ = conn.SetDeadline(time.Now().Add(harness.Patience))
	if _, err := conn.Write(wire.AppendFrame(nil, 1, op, nil)); err != nil {
		return err
	}
	answer, err := wire.NewFrameReader(conn).One()
	if err != nil {
		return err
	}
	return answer.Err()
}
