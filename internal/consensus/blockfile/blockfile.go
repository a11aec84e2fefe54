// Package blockfile is the checksummed, versioned format of every file that is
// written once and whole: snapshots, backups and a replica's identity.
//
// A file is a magic string, a version, and blocks of (length, CRC, bytes). The
// first block is a JSON header, the last is empty, and those between are the
// payload. Each CRC continues the one before it, so blocks cannot change places.
//
// The caller's obligation: a Reader vouches for each byte it returns, but only
// io.EOF says that the payload was complete.
package blockfile

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"quarry.example/quarry/server/internal/consensus/disk"
)

const (
	magic      = "QRYBLOCK"
	version    = 1
	blockBytes = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Write writes a whole file to w. The payload may be nil.
func Write(w io.Writer, header any, payload io.WriterTo) error {
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	if len(encoded) > blockBytes {
		return fmt.Errorf("a header of %d bytes is over the limit of %d", len(encoded), blockBytes)
	}
	if _, err := w.Write(binary.LittleEndian.AppendUint32([]byte(magic), version)); err != nil {
		return err
	}
	blocks := &blockWriter{w: w}
	if err := blocks.block(encoded); err != nil {
		return err
	}
	if payload != nil {
		buffered := bufio.NewWriterSize(blocks, blockBytes)
		if _, err := payload.WriteTo(buffered); err != nil {
			return err
		}
		if err := buffered.Flush(); err != nil {
			return err
		}
	}
	return blocks.block(nil)
}

type blockWriter struct {
	w   io.Writer
	crc uint32
}

func (b *blockWriter) Write(p []byte) (int, error) {
	for done := 0; done < len(p); done += blockBytes {
		if err := b.block(p[done:min(len(p), done+blockBytes)]); err != nil {
			return done, err
		}
	}
	return len(p), nil
}

func (b *blockWriter) block(p []byte) error {
	head := binary.LittleEndian.AppendUint32(make([]byte, 0, 8), uint32(len(p)))
	b.crc = chain(b.crc, head, p)
	if _, err := b.w.Write(binary.LittleEndian.AppendUint32(head, b.crc)); err != nil || len(p) == 0 {
		return err
	}
	_, err := b.w.Write(p)
	return err
}

func chain(crc uint32, length, data []byte) uint32 {
	return crc32.Update(crc32.Update(crc, castagnoli, length), castagnoli, data)
}

// Reader reads a file's payload. It reads nothing beyond the file's end.
type Reader struct {
	r      io.Reader
	crc    uint32
	buffer []byte
	unread []byte
	err    error
}

// NewReader decodes the file's header into header, and returns its payload.
func NewReader(r io.Reader, header any) (*Reader, error) {
	var head [len(magic) + 4]byte
	if err := readFull(r, head[:]); err != nil {
		return nil, err
	}
	if string(head[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w, or not a file of quarry's", disk.ErrDamaged)
	}
	if v := binary.LittleEndian.Uint32(head[len(magic):]); v > version {
		return nil, fmt.Errorf("%w (format %d, not %d)", disk.ErrNewerFormat, v, version)
	} else if v != version {
		return nil, fmt.Errorf("%w: format %d", disk.ErrDamaged, v)
	}
	reader := &Reader{r: r}
	encoded, err := reader.block()
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(encoded, header); err != nil {
		return nil, fmt.Errorf("%w: header: %w", disk.ErrDamaged, err)
	}
	return reader, nil
}

// Read implements io.Reader.
func (r *Reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		if r.unread, r.err = r.block(); r.err == nil && len(r.unread) == 0 {
			r.err = io.EOF
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, r.err
}

func (r *Reader) block() ([]byte, error) {
	var head [8]byte
	if err := readFull(r.r, head[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(head[:]))
	if size > blockBytes {
		return nil, fmt.Errorf("%w: a block of %d bytes", disk.ErrDamaged, size)
	}
	if size > len(r.buffer) {
		r.buffer = make([]byte, size)
	}
	data := r.buffer[:size]
	if err := readFull(r.r, data); err != nil {
		return nil, err
	}
	r.crc = chain(r.crc, head[:4], data)
	if r.crc != binary.LittleEndian.Uint32(head[4:]) {
		return nil, fmt.Errorf("%w: a block fails its checksum", disk.ErrDamaged)
	}
	return data, nil
}

func readFull(r io.Reader, p []byte) error {
	_, err := io.ReadFull(r, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends early", disk.ErrDamaged)
	}
	return err
}

// Copy copies one whole file from r to w, checking it and decoding its header.
func Copy(w io.Writer, r io.Reader, header any) error {
	payload, err := NewReader(io.TeeReader(r, w), header)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, payload)
	return err
}
