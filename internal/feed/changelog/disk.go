package changelog

import (
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"weak"
)

const (
	// diskReaders is how many reads are made at once. Each takes pieces in a row, until it has readBytes.
	diskReaders, readBytes = 4, 256 << 10
	// hungAfter is how long a read may take before its segment counts as unreadable. The stores have the same changes.
	hungAfter = 3 * time.Second
	// A file takes segments until it has this share of the log, or twice that while another is being closed.
	fileShare = 16
)

// disk holds segments in files that have no name, so that they vanish however the process ends.
type disk struct {
	dir string
	// failed is told of a segment that cannot be read.
	failed func(*segment)

	// The next three belong to whoever writes. made has the files that it has yet to see closed.
	current *file
	made    []*file
	writer  segmentWriter

	mu sync.Mutex
	// loaded has the pieces that are in memory, until they are collected. Their readers share them.
	loaded map[pieceName]weak.Pointer[Block]
	// reading has the first piece of each read under way, with the other cursors that want it. hung counts the reads that have been given up.
	reading map[pieceName][]*Cursor
	hung    int
	// queue has the cursors that found the disk taken, in order.
	queue []*Cursor
}

type pieceName struct {
	segment *segment
	index   int
}

// storage is an *os.File.
type storage interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	syscall.Conn
	Stat() (os.FileInfo, error)
}

// file is closed when the last segment in it is dropped.
type file struct {
	storage
	size     int64
	users    atomic.Int64
	closed   chan struct{}
	flushing atomic.Bool
}

// flush sends what has been written on its way to the disk. Left alone, the kernel writes half a minute's worth at once, and
// whoever syncs on the same disk waits behind that. flush never waits, so a slow disk fills the kernel's cache before it costs any log.
func (f *file) flush() {
	if raw, err := f.SyscallConn(); err == nil && !f.flushing.Swap(true) {
		go func() {
			defer f.flushing.Store(false)
			_ = raw.Control(beginWriteback)
		}()
	}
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

func (f *file) isDropped() bool { return f.users.Load() == 0 }

func (f *file) isClosed() bool {
	select {
	case <-f.closed:
		return true
	default:
		return false
	}
}

func newDisk(dir string, failed func(*segment)) *disk {
	return &disk{dir: dir, failed: failed, loaded: map[pieceName]weak.Pointer[Block]{}, reading: map[pieceName][]*Cursor{}}
}

func (d *disk) close() {
	if d.current != nil {
		d.current.release()
		d.current = nil
	}
}

func (d *disk) free() (bytes int64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(d.dir, &stat)
	return int64(stat.Bavail * uint64(stat.Bsize)), os.NewSyscallError("statfs", err)
}

// write saves blocks as a segment, beside used bytes of others. The caller releases the segment's file once.
func (d *disk) write(first uint64, blocks []*Block, used int64) (*segment, error) {
	d.made = slices.DeleteFunc(d.made, (*file).isClosed)
	if slices.ContainsFunc(d.made, (*file).isDropped) {
		used *= 2
	}
	if d.current == nil || d.current.size >= used/fileShare {
		if err := d.nextFile(); err != nil {
			return nil, err
		}
	}
	s := &segment{first: first, file: d.current, offset: d.current.size}
	if err := d.writer.write(s, blocks); err != nil {
		d.close()
		return nil, err
	}
	s.file.size += s.diskBytes()
	s.file.users.Add(1)
	return s, nil
}

// nextFile makes one, once those that nothing uses have given their space back.
func (d *disk) nextFile() error {
	d.close()
	for _, f := range d.made {
		if f.isDropped() {
			<-f.closed
		}
	}
	created, err := os.CreateTemp(d.dir, "changes-*")
	if err != nil {
		return err
	}
	d.current = &file{storage: created, closed: make(chan struct{})}
	d.made = append(d.made, d.current)
	d.current.users.Add(1)
	return os.Remove(created.Name())
}

// load returns a piece, and reads ahead as far as end at most. It returns nil if the disk is taken, or has not
// given the piece by the cursor's deadline. The cursor is then woken when it should try again.
func (d *disk) load(name pieceName, end int, c *Cursor) *Block {
	d.mu.Lock()
	block, allHung := d.loaded[name].Value(), d.hung == diskReaders
	others, begun := d.reading[name]
	begins := block == nil && !begun && len(d.reading) < diskReaders
	switch {
	case begins:
		d.reading[name] = nil
	case block != nil || allHung || c.queued.Swap(true):
	case begun:
		d.reading[name] = append(others, c)
	default:
		d.queue = append(d.queue, c)
	}
	d.mu.Unlock()
	if block == nil && allHung {
		d.failed(name.segment)
	}
	if !begins {
		return block
	}
	done, left := make(chan *Block), make(chan struct{})
	defer close(left)
	go func() {
		select {
		case done <- d.read(name, end):
		case <-left:
			c.wake()
		}
	}()
	select {
	case block = <-done:
	case <-time.After(time.Until(c.deadline)):
		c.queued.Store(true)
	}
	return block
}

func (d *disk) read(first pieceName, end int) (firstBlock *Block) {
	s := first.segment
	overdue := time.AfterFunc(hungAfter, func() {
		d.mu.Lock()
		d.hung++
		d.mu.Unlock()
		d.failed(s)
	})
	for i := first.index; i == first.index || i < end && s.pieces[i].end-s.before(first.index).end <= readBytes; i++ {
		block, err := s.read(i)
		if err != nil {
			d.failed(s)
			break
		}
		if d.remember(pieceName{s, i}, block); firstBlock == nil {
			firstBlock = block
		}
	}
	d.mu.Lock()
	woken := d.reading[first]
	if delete(d.reading, first); !overdue.Stop() {
		d.hung--
	}
	// Two for one place, so that the queue goes on though some no longer want it.
	for range min(len(d.queue), 2) {
		woken, d.queue[0], d.queue = append(woken, d.queue[0]), nil, d.queue[1:]
	}
	d.mu.Unlock()
	for _, c := range woken {
		c.wake()
	}
	return firstBlock
}

func (d *disk) remember(name pieceName, block *Block) {
	pointer := weak.Make(block)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.loaded[name] = pointer
	// A cleanup that has yet to run must not keep a whole log in memory.
	owner := weak.Make(d)
	runtime.AddCleanup(block, func(name pieceName) {
		d := owner.Value()
		if d == nil {
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.loaded[name] == pointer {
			delete(d.loaded, name)
		}
	}, name)
}
