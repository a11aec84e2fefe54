// Package tempfile makes the files in which a subscription keeps what does not fit in memory.
//
// They are never synced, so a write that the disk later fails gives no error, and may read back as zeros or as what was there
// before. Each block's checksum is therefore kept in memory.
package tempfile

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
)

// ErrDamaged is the failure to read back what was written.
var ErrDamaged = errors.New("the disk has not kept a temporary file as it was written")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// File is a row of blocks of one size.
type File struct {
	file       *os.File
	discard    context.CancelFunc
	blockBytes int
	sums       []uint32
}

// New returns a file in the temporary folder. It is gone when ctx ends, or Discard is called.
func New(ctx context.Context, prefix string, blockBytes int) (*File, error) {
	return NewIn(ctx, "", prefix, blockBytes)
}

// NewIn is New for another folder.
func NewIn(ctx context.Context, dir, prefix string, blockBytes int) (*File, error) {
	file, err := os.CreateTemp(dir, prefix)
	if err != nil {
		return nil, err
	}
	// With no name it does not outlive a crash. Windows removes no file that is open.
	named := os.Remove(file.Name()) != nil
	needed, discard := context.WithCancel(ctx)
	context.AfterFunc(needed, func() {
		if _ = file.Close(); named {
			_ = os.Remove(file.Name())
		}
	})
	return &File{file: file, discard: discard, blockBytes: blockBytes}, nil
}

// Discard gives the file up.
func (f *File) Discard() { f.discard() }

// Disk returns the file beneath, which only a test may use.
func (f *File) Disk() *os.File { return f.file }

// Blocks returns how many it has.
func (f *File) Blocks() int { return len(f.sums) }

func (f *File) offsetOf(index int) int64 { return int64(index) * int64(f.blockBytes) }

// WriteBlock replaces a block, or adds one if index is Blocks.
func (f *File) WriteBlock(index int, block []byte) error {
	if index == len(f.sums) {
		f.sums = append(f.sums, 0)
	}
	f.sums[index] = crc32.Checksum(block, castagnoli)
	_, err := f.file.WriteAt(block, f.offsetOf(index))
	return err
}

// ReadBlock fills block with what was last written there, or fails.
func (f *File) ReadBlock(index int, block []byte) error {
	_, err := f.file.ReadAt(block, f.offsetOf(index))
	if errors.Is(err, io.EOF) || err == nil && crc32.Checksum(block, castagnoli) != f.sums[index] {
		return ErrDamaged
	}
	return err
}

// Double adds a copy of every block.
func (f *File) Double() error {
	size := f.offsetOf(len(f.sums))
	f.sums = append(f.sums, f.sums...)
	_, err := io.Copy(io.NewOffsetWriter(f.file, size), io.NewSectionReader(f.file, 0, size))
	return err
}
