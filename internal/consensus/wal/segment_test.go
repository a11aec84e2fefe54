package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// allocating counts the calls that give a file new blocks or another length. The next sync then waits for the
// file system's journal, and so for whatever else is in it, such as a snapshot.
type allocating struct {
	disk.Folder
	calls *int
}

type allocatingFile struct {
	disk.File
	calls   *int
	written int64
}

func (a allocating) Create(name string) (disk.File, error) {
	file, err := a.Folder.Create(name)
	return &allocatingFile{File: file, calls: a.calls}, err
}

func (f *allocatingFile) WriteAt(p []byte, offset int64) (int, error) {
	if end := offset + int64(len(p)); end > f.written {
		f.written = end
		*f.calls++
	}
	return f.File.WriteAt(p, offset)
}

func (f *allocatingFile) Truncate(size int64) error {
	*f.calls++
	return f.File.Truncate(size)
}

func TestAWriteToAPreparedLogAllocatesNothing(t *testing.T) {
	const segmentBytes, entryBytes = 1 << 20, 10_000
	var calls int
	log, _, err := Open(allocating{memdisk.New(), &calls}, Options{SegmentBytes: segmentBytes, Salt: 1})
	require.NoError(t, err)
	for index := uint64(1); index < 5*segmentBytes/entryBytes; index++ {
		if log.WantsPrepare() {
			require.NoError(t, log.Prepare(disk.Unpaced))
		}
		calls = 0
		entry := &pb.Entry{Term: new(uint64(1)), Index: new(index), Data: make([]byte, entryBytes)}
		require.NoError(t, log.Write([]Update{{State: State{Term: 1}, Entries: []*pb.Entry{entry}}}))
		if index > 5 { // The first file is not prepared.
			require.Zero(t, calls, "entry %d", index)
		}
	}
}
