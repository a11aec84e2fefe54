package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// MemberFileSuffix follows the data folder's path in that of its member file, unless Config names another.
const MemberFileSuffix = ".member"

// memberFile is a core.MemberFile at a path.
type memberFile string

func findMemberFile(config Config) (memberFile, error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return "", err
	}
	path, err := filepath.Abs(cmp.Or(config.MemberFile, dir+MemberFileSuffix))
	if err != nil {
		return "", err
	}
	if below, err := filepath.Rel(dir, path); err == nil && filepath.IsLocal(below) {
		return "", fmt.Errorf("the member file %s would be copied and lost with it: name one outside it with --member-file", path)
	}
	return memberFile(path), nil
}

// unlessHung gives up on a disk that hangs, so that a replica which cannot start says why.
func unlessHung(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-time.After(ioTimeout):
		return errHangs
	}
}

var (
	errHangs  = errors.New("its disk hangs")
	errShared = errors.New("another replica uses it")
)

func (f memberFile) Read() ([]byte, error) {
	var data []byte
	if err := unlessHung(func() (err error) { data, err = os.ReadFile(string(f)); return err }); err != nil {
		return nil, err
	}
	return data, nil
}

func (f memberFile) Write(data []byte) error { return disk.WriteFile(string(f), data, 0o600) }
func (f memberFile) String() string          { return string(f) }

// heldMemberFile is the memberFile of a running replica, which no other may write. The lock is a
// file beside it, since each write replaces the file itself.
type heldMemberFile struct {
	memberFile
	lock atomic.Pointer[flock.Flock]
}

func holdMemberFile(config Config) (*heldMemberFile, error) {
	path, err := findMemberFile(config)
	if err != nil {
		return nil, err
	}
	f := &heldMemberFile{memberFile: path}
	// A replica starts though it cannot write there. Write then tries again, and its failure is reported.
	if err := unlessHung(f.hold); errors.Is(err, errShared) || errors.Is(err, errHangs) {
		return nil, fmt.Errorf("its member file %s cannot be used, so name another with --member-file: %w", f, err)
	}
	return f, nil
}

func (f *heldMemberFile) hold() error {
	if f.lock.Load() != nil {
		return nil
	}
	path, err := disk.FollowLinks(f.String())
	if err != nil {
		return err
	}
	lock := flock.New(path+".lock", flock.SetPermissions(0o644))
	if held, err := lock.TryLock(); !held {
		return cmp.Or(err, errShared)
	}
	f.lock.Store(lock)
	disk.RemoveUnfinished(path)
	return nil
}

func (f *heldMemberFile) Write(data []byte) error {
	if err := f.hold(); err != nil {
		return err
	}
	return f.memberFile.Write(data)
}

func (f *heldMemberFile) release() {
	if lock := f.lock.Load(); lock != nil {
		_ = lock.Unlock() // It ends with the process at the latest.
	}
}
