package changelog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/region"
)

// diskReaders is how many cursors read from disk at once. Each reads one block.
const diskReaders = 2

// hungAfter is how long a read may take before its block counts as unreadable. Its cursor's goroutine serves
// other subscribers too, and the stores have the same changes.
const hungAfter = 3 * time.Second

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errDamaged   = errors.New("a block on disk fails its checksum")
	errDiskTaken = errors.New("other cursors are reading the disk")
	errDiskHung  = errors.New("a read of the disk has not returned")
)

// disk holds blocks in files that have no name, so that they vanish however the process ends. No
// other process reads them, which is why their checksums stay in memory and they need no version.
type disk struct {
	dir       string
	fileBytes int64
	current   *file
	// made has the files that write has yet to see closed.
	made    []*file
	readers *semaphore.Weighted
	// hung counts the readers that have been given up, and still have their places.
	hung atomic.Int64
}

// storage is an *os.File.
type storage interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (os.FileInfo, error)
}

// file is closed when the last block in it is dropped.
type file struct {
	storage
	size   int64
	users  atomic.Int64
	closed chan struct{}
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		// The disk may hang, and the caller has the log's lock.
		go func() {
			defer close(f.closed)
			_ = f.Close()
		}()
	}
}

// spill locates a block on disk.
type spill struct {
	file           *file
	offset         int64
	size, checksum uint32
	// gates is how many follow the changes.
	gates  uint32
	loaded atomic.Pointer[weak.Pointer[Block]]
}

func newDisk(dir string, fileBytes int64) *disk {
	return &disk{dir: dir, fileBytes: fileBytes, readers: semaphore.NewWeighted(diskReaders)}
}

func (d *disk) close() {
	if d.current != nil {
		d.current.release()
		d.current = nil
	}
}

// awaitDropped returns once the files that nothing uses have given their space back.
func (d *disk) awaitDropped() {
	d.made = slices.DeleteFunc(d.made, func(f *file) bool {
		dropped := f.users.Load() == 0
		if dropped {
			<-f.closed
		}
		return dropped
	})
}

func (b *Block) spilledBytes() int { return len(b.data) + 8*len(b.gates) }

// write saves a block. The caller releases the spill's file once.
func (d *disk) write(block *Block) (*spill, error) {
	data, err := binary.Append(slices.Clip(block.data), binary.NativeEndian, block.gates)
	if err != nil {
		return nil, err
	}
	if d.current == nil || d.current.size >= d.fileBytes {
		d.close()
		d.awaitDropped()
		created, err := os.CreateTemp(d.dir, "changes-*")
		if err != nil {
			return nil, err
		}
		d.current = &file{storage: created, closed: make(chan struct{})}
		d.made = append(d.made, d.current)
		d.current.users.Add(1)
		if err := os.Remove(created.Name()); err != nil {
			return nil, err
		}
	}
	f := d.current
	if _, err := f.WriteAt(data, f.size); err != nil {
		d.close()
		return nil, err
	}
	spilled := &spill{file: f, offset: f.size, size: uint32(len(data)), gates: uint32(len(block.gates)), checksum: crc32.Checksum(data, castagnoli)}
	spilled.loaded.Store(new(weak.Make(block)))
	f.size += int64(len(data))
	f.users.Add(1)
	return spilled, nil
}

// read returns a spilled block. Its readers share one copy, for as long as that stays in memory.
func (d *disk) read(s *spill) (*Block, error) {
	if block := s.loaded.Load().Value(); block != nil {
		return block, nil
	}
	if d.hung.Load() == diskReaders {
		return nil, errDiskHung
	}
	if !d.readers.TryAcquire(1) {
		return nil, errDiskTaken
	}
	var block *Block
	done := make(chan error, 1)
	go func() {
		var err error
		block, err = s.read()
		d.readers.Release(1)
		done <- err
	}()
	select {
	case err := <-done:
		return block, err
	case <-time.After(hungAfter):
		d.hung.Add(1)
		go func() {
			<-done //nolint:errcheck // Its block has been dropped.
			d.hung.Add(-1)
		}()
		return nil, errDiskHung
	}
}

func (s *spill) read() (*Block, error) {
	data := make([]byte, s.size)
	if _, err := s.file.ReadAt(data, s.offset); err != nil {
		return nil, err
	}
	if crc32.Checksum(data, castagnoli) != s.checksum {
		return nil, errDamaged
	}
	block := NewBlock(data[:s.size-8*s.gates])
	block.gates = make([]region.Timestamp, s.gates)
	if _, err := binary.Decode(data[len(block.data):], binary.NativeEndian, block.gates); err != nil {
		return nil, err
	}
	s.loaded.Store(new(weak.Make(block)))
	return block, nil
}
