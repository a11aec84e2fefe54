package consensus

import (
	"bufio"
	"cmp"
	"io"
	"sync"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// overlapping encodes a snapshot's next part while the last is being synced. The longer a snapshot
// takes, the more the application must keep aside for it, and the more log a restart has to replay.
type overlapping struct{ StateMachine }

func (m overlapping) Snapshot() Snapshot { return overlappingSnapshot{m.StateMachine.Snapshot()} }

type overlappingSnapshot struct{ Snapshot }

func (s overlappingSnapshot) WriteTo(w io.Writer) (int64, error) {
	reader, writer := io.Pipe()
	var encoding sync.WaitGroup
	defer encoding.Wait()
	defer reader.Close()
	encoding.Go(func() {
		buffered := bufio.NewWriterSize(writer, disk.TrickleBytes)
		_, err := s.Snapshot.WriteTo(buffered)
		writer.CloseWithError(cmp.Or(err, buffered.Flush()))
	})
	// The struct hides w's ReadFrom, which would not use this buffer.
	return io.CopyBuffer(struct{ io.Writer }{w}, reader, make([]byte, disk.TrickleBytes))
}
