package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// The library waits for a batch that it found short, so nothing could be read ahead of that.
func TestAReplayGetsWholeBatchesFromTheDisk(t *testing.T) {
	const entryBytes, count = 256 << 10, 20
	log, contents, err := wal.Open(memdisk.New(), wal.Options{SegmentBytes: 16 << 20})
	require.NoError(t, err)
	s := newStorage(stored{log: log, Contents: contents}, 0, 0, nil)
	var entries []*pb.Entry
	for i := range uint64(count) {
		entries = append(entries, &pb.Entry{Term: new(uint64(1)), Index: new(i + 1), Data: make([]byte, entryBytes-wal.RecordOverhead)})
	}
	s.append(entries)
	require.NoError(t, log.Write([]wal.Update{{Entries: entries}}))
	s.synced(count)
	batch, err := s.Entries(1, count+1, maxApplyingBytes)
	require.NoError(t, err)
	require.Equal(t, maxApplyingBytes/entryBytes, countPlaceholders(batch))
}
