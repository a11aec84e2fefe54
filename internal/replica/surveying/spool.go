package surveying

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/klauspost/compress/s2"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/plan"
)

// spool is a folder with a file for each store's list. The Surveyor's mu guards all but its path and runBytes.
type spool struct {
	path string
	// runBytes is how much of the claims is sorted at once, and free asks for the room on the folder's disk.
	runBytes int
	free     func(path string) (int64, error)
	// made counts the files, and so names them. bytes is the length of those that are left.
	made, bytes int
	writer      *s2.Writer
}

// listFile has one list's claims, in the order given. It has no name until it has any.
type listFile struct {
	name          string
	claims, bytes int
}

// diskError is no store's fault.
type diskError struct{ error }

func (e diskError) Error() string {
	return fmt.Sprintf("the leader cannot keep the stores' answers in its data folder: %v: make room there, or let another replica lead, with `quarry member transfer`", e.error)
}

func newSpool(dir string) *spool {
	s := &spool{path: filepath.Join(dir, ".survey"), runBytes: 32 << 20, free: freeBytes}
	s.clear()
	return s
}

// clear deletes every file. One that stays only takes room, until it is next called.
func (s *spool) clear() {
	_ = os.RemoveAll(s.path)
	s.bytes, s.writer = 0, nil
}

func (s *spool) remove(f listFile) {
	if f.name != "" {
		_ = os.Remove(f.name)
		s.bytes -= f.bytes
	}
}

// add appends claims to a file. After an error that must be removed.
func (s *spool) add(f *listFile, count int, claim func(i int) plan.Claim) error {
	if count == 0 {
		return nil
	}
	page, err := s.compress(count, claim)
	if err != nil {
		return err
	}
	if err := s.makeRoom(len(page)); err != nil {
		return err
	}
	flags := os.O_WRONLY | os.O_APPEND
	if f.name == "" {
		s.made++
		f.name, flags = filepath.Join(s.path, strconv.Itoa(s.made)), flags|os.O_CREATE|os.O_TRUNC
	}
	file, err := os.OpenFile(f.name, flags, 0o600)
	if err != nil {
		return err
	}
	f.claims, f.bytes, s.bytes = f.claims+count, f.bytes+len(page), s.bytes+len(page)
	_, err = file.Write(page)
	return errors.Join(err, file.Close())
}

func (s *spool) compress(count int, claim func(i int) plan.Claim) ([]byte, error) {
	if s.writer == nil {
		s.writer = newWriter()
	}
	var page bytes.Buffer
	var encoded, framed []byte
	s.writer.Reset(&page)
	c := new(plan.Claim)
	for i := range count {
		*c = claim(i)
		encoded = appendClaim(encoded[:0], plan.Held{Claim: c})
		framed = wire.AppendBytes(framed[:0], encoded)
		if _, err := s.writer.Write(framed); err != nil {
			return nil, err
		}
	}
	err := s.writer.Close()
	return page.Bytes(), err
}

// makeRoom leaves twice as much free as the files take: half for their sorted copy, and half for the log.
func (s *spool) makeRoom(more int) error {
	if err := os.Mkdir(s.path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	free, err := s.free(s.path)
	if err == nil && free-int64(more) < 2*int64(s.bytes+more) {
		return fmt.Errorf("they take %d MiB so far, and only %d MiB are free", s.bytes>>20, free>>20)
	}
	return err
}

func freeBytes(path string) (int64, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(path, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}
