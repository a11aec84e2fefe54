package consensus

import (
	"bufio"
	"cmp"
	"io"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// overlapping encodes a snapshot's next part while the last is being synced. The longer a snapshot
// takes, the more the application must keep aside for it, and the more log a restart has to replay.
type overlapping struct{ StateMachine }

func (m overlapping) Snapshot() Snapshot { return overlappingSnapshot{m.StateMachine.Snapshot()} }

type overlappingSnapshot struct{ Snapshot }

func (s overlappingSnapshot) WriteTo(w io.Writer) (int64, error) {
	reader, writer := io.Pipe()
	var encoding errgroup.Group
	encoding.Go(func() error {
		defer writer.Close()
		buffered := bufio.NewWriterSize(writer, disk.TrickleBytes)
		_, err := s.Snapshot.WriteTo(buffered)
		return cmp.Or(err, buffered.Flush())
	})
	// The struct hides w's ReadFrom, which would not use this buffer.
	written, err := io.CopyBuffer(struct{ io.Writer }{w}, reader, make([]byte, disk.TrickleBytes))
	return written, cmp.Or(err, reader.Close(), encoding.Wait())
}
