package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// DefaultMemoDir is in memory on every Linux. A systemd unit and a Kubernetes pod both keep it when they restart a process.
const DefaultMemoDir = "/dev/shm"

const (
	// memoBytes is the size of the file, so that no write needs more room.
	memoBytes = 8 << 10
	// memoHeadBytes hold the checksum and the length of what follows.
	memoHeadBytes = 12
)

// memoFile is a core.Memory in a folder on a tmpfs. It is named for the member and not for its data
// folder, so that a copy of that folder which runs on the same machine moves the same memo.
type memoFile struct {
	dir    string
	file   *os.File
	buffer []byte
}

func (m *memoFile) Take(cluster, id uint64) ([]byte, error) {
	if err := CheckMemoDir(m.dir); err != nil {
		return nil, fmt.Errorf("name a folder in memory with --memo-dir: %w", err)
	}
	path := filepath.Join(m.dir, fmt.Sprintf("quarry-%d-%d.memo", cluster, id))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	data, err := takeMemo(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	m.file = file
	return data, nil
}

func takeMemo(file *os.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// Anyone can create a file in the default folder.
	if owner, ok := info.Sys().(*syscall.Stat_t); !ok || int(owner.Uid) != os.Geteuid() || owner.Nlink != 1 || info.Mode()&^0o600 != 0 {
		return nil, errors.New("it is not this user's alone, so delete it")
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another process runs as this member: %w", err)
	}
	data := make([]byte, memoBytes)
	if _, err := file.ReadAt(data, 0); !errors.Is(cmp.Or(err, io.EOF), io.EOF) {
		return nil, err
	}
	if _, err := file.WriteAt(data, 0); err != nil {
		return nil, err
	}
	end := memoHeadBytes + int64(binary.LittleEndian.Uint32(data[8:]))
	if end > memoBytes || binary.LittleEndian.Uint64(data) != xxhash.Sum64(data[8:end]) {
		return nil, nil
	}
	return data[memoHeadBytes:end], nil
}

func (m *memoFile) Write(data []byte) error {
	m.buffer = binary.LittleEndian.AppendUint32(append(m.buffer[:0], make([]byte, 8)...), uint32(len(data)))
	m.buffer = append(m.buffer, data...)
	binary.LittleEndian.PutUint64(m.buffer, xxhash.Sum64(m.buffer[8:]))
	_, err := m.file.WriteAt(m.buffer, 0)
	return err
}

func (m *memoFile) release() {
	if m.file != nil {
		_ = m.file.Close() // Nothing is left to write.
	}
}
