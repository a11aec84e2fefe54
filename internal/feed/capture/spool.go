package capture

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/feed/storewire"
)

const (
	// arrivalTurn is how long a frame may keep memory that others share while it arrives.
	arrivalTurn = 100 * time.Millisecond
	// spareBytes is for the slow frames that the disk does not take. One store's batches may have storeSpareBytes,
	// or one longer, and so may its answers.
	spareBytes, storeSpareBytes = 32 << 20, 8 << 20
	// diskRest is how long a disk is left alone after it has hung, or lost what it was given.
	diskRest = time.Minute
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errDamaged  = errors.New("it fails its checksum")
	errDiskHung = errors.New("the feed server's disk does not answer")
	errNoSpare  = errors.New("the feed server has neither disk nor memory for another slow frame")
)

// receiveLong receives a body for which room must grow. If the store is slower than a turn, the room goes
// back to the others, and the body comes to a spool. So that memory is never held for long while a store sends.
func (c *storeConn) receiveLong(ctx context.Context, from io.Reader, length int, room storewire.Room) ([]byte, error) {
	if err := room.Grow(ctx, length); err != nil {
		return nil, err
	}
	body := make([]byte, length)
	have, err := c.readFor(arrivalTurn, from, body)
	if have == length {
		return body, nil
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	}
	kept, err := c.direct.spools.open(c.direct.Dir, c.direct.Timeouts.Failure, length, c.spare)
	if err != nil {
		return nil, err
	}
	defer kept.close()
	switch _, err := kept.Write(body[:have]); {
	case errors.Is(err, errNoSpare) && have*int(streamTurn/arrivalTurn) >= length:
		// Slower stores have the spare memory. At its pace this one needs the room no longer than an answer may keep it.
		if more, err := c.readFor(streamTurn, from, body[have:]); have+more < length {
			return nil, err
		}
		return body, nil
	case err != nil:
		return nil, err
	}
	room.Release()
	if _, err := io.CopyN(kept, from, int64(length-have)); err != nil {
		return nil, err
	}
	if err := room.Grow(ctx, length); err != nil {
		return nil, err
	}
	return kept.read()
}

// readFor fills as much of body as comes within a turn.
func (c *storeConn) readFor(turn time.Duration, from io.Reader, body []byte) (have int, err error) {
	defer func(silence time.Duration) { c.Limit = silence }(c.Limit)
	for end := time.Now().Add(turn); have < len(body) && err == nil; {
		var n int
		c.Limit = time.Until(end)
		n, err = from.Read(body[have:])
		have += n
	}
	return have, err
}

// spools is the disk and the memory for slow frames. A frame that they fail is asked for again, like one
// whose connection broke.
type spools struct {
	create func(dir string) (spoolFile, error)
	spare  *semaphore.Weighted
	// faults counts the disk's calls that hang, and those that hung or lost data within diskRest.
	faults atomic.Int64
}

// spoolFile is an *os.File that has no name.
type spoolFile interface {
	io.WriteCloser
	io.ReaderAt
}

func newSpools() *spools {
	return &spools{spare: semaphore.NewWeighted(spareBytes), create: func(dir string) (spoolFile, error) {
		file, err := os.CreateTemp(dir, "arriving-*")
		if err != nil {
			return nil, err
		}
		_ = os.Remove(file.Name())
		return file, nil
	}}
}

// call waits for the disk as long as for a store. After an error, use may still be running.
func (s *spool) call(use func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		use()
	}()
	select {
	case <-done:
		return nil
	case <-time.After(s.patience):
		s.faults.Add(1)
		go func() {
			<-done
			s.rest()
		}()
		return errDiskHung
	}
}

// rest ends a fault after diskRest.
func (s *spools) rest() { time.AfterFunc(diskRest, func() { s.faults.Add(-1) }) }

// spool keeps one body in a file. What the disk does not take stays in memory, so that a full one stops no feed.
// After an error it can only be closed.
type spool struct {
	*spools
	patience        time.Duration
	file            spoolFile
	length, written int
	checksum        uint32
	// tail, unless it is nil, has room for all that follows what was written. Its capacity is charged to spare, and to its store's share.
	tail  []byte
	share *semaphore.Weighted
}

func (s *spools) open(dir string, patience time.Duration, length int, share *semaphore.Weighted) (*spool, error) {
	opened := &spool{spools: s, patience: patience, length: length, share: share}
	if s.faults.Load() > 0 {
		return opened, nil
	}
	// A file that comes too late is closed by the garbage collector.
	return opened, opened.call(func() { opened.file, _ = s.create(dir) })
}

func (s *spool) Write(data []byte) (int, error) {
	taken := 0
	if s.file != nil && s.tail == nil {
		if err := s.call(func() { taken, _ = s.file.Write(data) }); err != nil {
			return 0, err
		}
		s.written, s.checksum = s.written+taken, crc32.Update(s.checksum, castagnoli, data[:taken])
	}
	if taken < len(data) && s.tail == nil {
		left := int64(s.length - s.written)
		if !s.share.TryAcquire(min(left, storeSpareBytes)) {
			return 0, errNoSpare
		}
		if !s.spare.TryAcquire(left) {
			s.share.Release(min(left, storeSpareBytes))
			return 0, errNoSpare
		}
		s.tail = make([]byte, 0, left)
	}
	s.tail = append(s.tail, data[taken:]...)
	return len(data), nil
}

func (s *spool) read() ([]byte, error) {
	if s.written == 0 {
		return s.tail, nil
	}
	body := make([]byte, s.written, s.length)
	var failed error
	if err := s.call(func() { _, failed = s.file.ReadAt(body, 0) }); err != nil {
		return nil, err
	}
	if failed == nil && crc32.Checksum(body, castagnoli) != s.checksum {
		failed = errDamaged
	}
	if failed != nil {
		s.faults.Add(1)
		s.rest()
		return nil, fmt.Errorf("reading a frame back from the feed server's disk: %w", failed)
	}
	return append(body, s.tail...), nil
}

func (s *spool) close() {
	s.share.Release(min(int64(cap(s.tail)), storeSpareBytes))
	if s.spare.Release(int64(cap(s.tail))); s.file != nil {
		go s.file.Close() // The disk may hang.
	}
}
