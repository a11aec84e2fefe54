package replica

import (
	"bufio"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/reading"
)

const (
	// backupChunkBytes leaves room for a message's header in a buffer of 256 KiB.
	backupChunkBytes = 255 << 10
	// backupPatience is how long a backup's reader may stop reading. The log cannot be truncated
	// during a backup, so a stuck one would fill the disk.
	backupPatience = 30 * time.Second
)

func (s clusterService) backup(ctx context.Context, c *caller, x exchange) error {
	request, err := receiveOne[quarryv1.BackupRequest](ctx, c, x)
	if err != nil {
		return err
	}
	stuck := time.NewTimer(backupPatience)
	stuck.Stop()
	done := make(chan error, 1)
	// Only returning from the handler ends a send that is blocked, so another goroutine sends.
	go func() {
		out := bufio.NewWriterSize(backupWriter{ctx: ctx, caller: c, exchange: x, stuck: stuck}, backupChunkBytes)
		_, err := s.node.Backup(ctx, out)
		if err == nil {
			err = out.Flush()
		}
		if err == nil && !request.GetWillConfirm() {
			s.lastBackupMillis.Store(time.Now().UnixMilli())
		}
		done <- consensus.Refusal(err)
	}()
	select {
	case err := <-done:
		return err
	case <-stuck.C:
		return refusal.Unavailable.Because("the backup was not read for %v", backupPatience)
	}
}

func (s clusterService) ConfirmBackup(context.Context, *quarryv1.ConfirmBackupRequest) (*quarryv1.ConfirmBackupResponse, error) {
	s.lastBackupMillis.Store(time.Now().UnixMilli())
	return &quarryv1.ConfirmBackupResponse{}, nil
}

type backupWriter struct {
	ctx      context.Context
	caller   *caller
	exchange exchange
	stuck    *time.Timer
}

func (w backupWriter) Write(p []byte) (int, error) {
	defer w.stuck.Stop()
	for chunk := range slices.Chunk(p, backupChunkBytes) {
		w.stuck.Reset(backupPatience)
		encode := func(out []byte) ([]byte, error) {
			return reading.Append(out, &quarryv1.BackupResponse{Chunk: chunk})
		}
		err := w.caller.Work(w.ctx, encode, w.exchange.Keep)
		if err == nil {
			err = w.exchange.Send(4 * backupChunkBytes)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
