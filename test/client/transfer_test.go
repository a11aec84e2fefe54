package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
)

func TestALateTryOfATransferUndoesNoLaterOne(t *testing.T) {
	s := newStore(t, 3)
	before := s.cluster.Leader()
	earlier := (before + 1) % 3
	var trailer metadata.MD
	transfer := func(id string) (err error) {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "quarry-write-id", id)
		for again := true; again; again = status.Code(err) == codes.Unavailable {
			conn, dialErr := dial.GRPC(s.cluster.Endpoints[s.cluster.Leader()], nil, security.Replica)
			require.NoError(t, dialErr)
			_, err = quarryv1.NewClusterServiceClient(conn).TransferLeader(ctx, &quarryv1.TransferLeaderRequest{Id: uint64(earlier + 1)}, grpc.Trailer(&trailer))
			require.NoError(t, conn.Close())
		}
		return err
	}
	// A handover is refused if the machine stalls during it.
	insist := func(handOver func(try int) error) {
		err := handOver(0)
		for try := 1; syncWasSlow(err) && try < 20; try++ {
			err = handOver(try)
		}
		require.NoError(t, err)
	}
	require.Error(t, transfer("0/me/1"))
	position, id := trailer.Get("quarry-position")[0], ""
	insist(func(try int) error { id = fmt.Sprint(position, "/me/", try+1); return transfer(id) })
	insist(func(int) error { return s.TransferLeader(t.Context(), uint64(before+1)) })
	require.NoError(t, transfer(id))
	require.Equal(t, before, s.cluster.Leader())
}
