package capture

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
)

// arrivalTurn is how long a frame may keep memory that others share while it arrives.
const arrivalTurn = 100 * time.Millisecond

// receiveLong receives a body for which room must grow. If the store is slower than a turn, the room goes
// back to the others, and the body comes to a file. So that memory is never held for long while a store sends.
func (c *storeConn) receiveLong(ctx context.Context, from io.Reader, length int, room storewire.Room) ([]byte, error) {
	if err := room.Grow(ctx, length); err != nil {
		return nil, err
	}
	body, have, silence := make([]byte, length), 0, c.Limit
	var err error
	for end := time.Now().Add(arrivalTurn); have < length && err == nil; {
		var n int
		c.Limit = time.Until(end)
		n, err = from.Read(body[have:])
		have += n
	}
	if c.Limit = silence; have == length {
		return body, nil
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	}
	room.Release()
	kept := newSpool(c.dir)
	defer kept.close()
	_, _ = kept.Write(body[:have])
	if _, err := io.CopyN(kept, from, int64(length-have)); err != nil {
		return nil, err
	}
	if err := room.Grow(ctx, length); err != nil {
		return nil, err
	}
	return kept.read()
}

// spool keeps bytes in a file that has no name. What the disk does not take stays in memory, so that a
// full one stops no feed.
type spool struct {
	file    *os.File
	written int
	rest    []byte
}

func newSpool(dir string) *spool {
	file, err := os.CreateTemp(dir, "arriving-*")
	if err != nil {
		return new(spool)
	}
	_ = os.Remove(file.Name())
	return &spool{file: file}
}

// Write never fails.
func (s *spool) Write(data []byte) (int, error) {
	taken := 0
	if s.file != nil && len(s.rest) == 0 {
		taken, _ = s.file.Write(data)
	}
	s.written, s.rest = s.written+taken, append(s.rest, data[taken:]...)
	return len(data), nil
}

func (s *spool) read() (all []byte, err error) {
	if all = make([]byte, s.written, s.written+len(s.rest)); s.written > 0 {
		_, err = s.file.ReadAt(all, 0)
	}
	return append(all, s.rest...), err
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
