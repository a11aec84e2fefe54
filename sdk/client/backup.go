package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/refusal"
)

// Backup writes a consistent copy of the replicated state, no older than the call. After an
// error, what was written is useless.
func (c *Client) Backup(ctx context.Context, to io.Writer) error {
	return c.BackupAndKeep(ctx, to, func() error { return nil })
}

// BackupAndKeep is Backup that then calls keep, to make the copy durable. The cluster's monitoring counts the backup
// as taken only if that succeeds.
func (c *Client) BackupAndKeep(ctx context.Context, to io.Writer, keep func() error) error {
	begun, err := c.fetchBackup(ctx, anyReplica, to)
	if !begun && errors.Is(err, ErrInvalid) {
		// That follower has no room for the snapshot, and reads would stay with it.
		_, err = c.fetchBackup(ctx, leaderOnly, to)
	}
	if err != nil {
		return err
	}
	if err := keep(); err != nil {
		return err
	}
	// The backup is good whether or not this arrives. At worst, an alert asks for another.
	_, _ = unary(ctx, c, anyReplica, quarryv1.NewClusterServiceClient, clusterClient.ConfirmBackup, &quarryv1.ConfirmBackupRequest{})
	return nil
}

// fetchBackup tries again until the first byte. The Timeout limits when a try may start, since a good one may take longer.
// It begins again at the first failure, which may come late.
func (c *Client) fetchBackup(ctx context.Context, from audience, to io.Writer) (begun bool, err error) {
	trying, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := sync.OnceValue(func() time.Time { return time.Now().Add(c.config.Timeout) })
	limit := time.AfterFunc(c.config.Timeout, cancel)
	defer limit.Stop()
	var outcome, cause error
	beat := &pulse{patience: topology.StallAfter}
	err = c.persist(trying, from, beat, func(ctx context.Context, conn *grpc.ClientConn) error {
		limit.Stop()
		var first *quarryv1.BackupResponse
		stream, err := quarryv1.NewClusterServiceClient(conn).Backup(ctx, &quarryv1.BackupRequest{WillConfirm: true})
		if err == nil {
			first, err = stream.Recv()
		}
		if err == nil && !beat.answered() {
			err = errNoAnswer
		}
		if err != nil {
			cause = refusal.From(err)
			limit.Reset(time.Until(deadline()))
			return err
		}
		outcome = copyBackup(to, first, stream)
		return nil
	})
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return false, tooLate(ctx, cmp.Or(c.pool.look().choice(from).Err, cause))
	}
	return err == nil, cmp.Or(err, outcome)
}

func copyBackup(to io.Writer, response *quarryv1.BackupResponse, rest quarryv1.ClusterService_BackupClient) error {
	for {
		_, err := to.Write(response.GetChunk())
		if err != nil {
			return err
		}
		if response, err = rest.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return refusal.From(err)
		}
	}
}
