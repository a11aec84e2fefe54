package changelog

import (
	"context"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"sync/atomic"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
)

// diskReaders is how many cursors read from disk at once. The others wait in order of arrival, one
// block a turn, and no turn includes a write to a subscriber.
const diskReaders = 2

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a block on disk fails its checksum")
)

// disk holds blocks in files that have no name, so that they vanish however the process ends. No
// other process reads them, which is why their checksums stay in memory and they need no version.
type disk struct {
	dir       string
	fileBytes int64
	current   *file
	// turns holds one buffer for each reader allowed.
	turns chan []byte
}

// file is closed when the last block in it is dropped.
type file struct {
	*os.File
	size  int64
	users atomic.Int64
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		_ = f.Close()
	}
}

// spill locates a block on disk.
type spill struct {
	file           *file
	offset         int64
	size, checksum uint32
}

func newDisk(dir string, fileBytes int64) *disk {
	d := &disk{dir: dir, fileBytes: fileBytes, turns: make(chan []byte, diskReaders)}
	for range diskReaders {
		d.turns <- nil
	}
	return d
}

func (d *disk) close() {
	if d.current != nil {
		d.current.release()
		d.current = nil
	}
}

// write saves data. The caller releases the spill's file once.
func (d *disk) write(data []byte) (spill, error) {
	if d.current == nil || d.current.size >= d.fileBytes {
		d.close()
		created, err := os.CreateTemp(d.dir, "changes-*")
		if err != nil {
			return spill{}, err
		}
		d.current = &file{File: created}
		d.current.users.Add(1)
		if err := os.Remove(created.Name()); err != nil {
			return spill{}, err
		}
	}
	f := d.current
	if _, err := f.WriteAt(data, f.size); err != nil {
		d.close()
		return spill{}, err
	}
	spilled := spill{file: f, offset: f.size, size: uint32(len(data)), checksum: crc32.Checksum(data, castagnoli)}
	f.size += int64(len(data))
	f.users.Add(1)
	return spilled, nil
}

// appendTo is Block.AppendTo for a block on disk.
func (d *disk) appendTo(ctx context.Context, buf []byte, s spill, keys region.Range, after region.Timestamp) ([]byte, error) {
	var data []byte
	select {
	case data = <-d.turns:
	case <-ctx.Done():
		return buf, ctx.Err()
	}
	data = slices.Grow(data, int(s.size))[:s.size]
	defer func() { d.turns <- spoil.Slice(data) }()
	if _, err := s.file.ReadAt(data, s.offset); err != nil {
		return buf, err
	}
	if crc32.Checksum(data, castagnoli) != s.checksum {
		return buf, errDamaged
	}
	return appendMatching(buf, data, keys, after), nil
}
