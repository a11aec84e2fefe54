package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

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

// Read gives up on a disk that hangs, so that a replica which cannot start says why.
func (f memberFile) Read() ([]byte, error) {
	var data []byte
	read := make(chan error, 1)
	go func() {
		var err error
		data, err = os.ReadFile(string(f))
		read <- err
	}()
	select {
	case err := <-read:
		return data, err
	case <-time.After(ioTimeout):
		return nil, errors.New("its disk hangs")
	}
}

func (f memberFile) Write(data []byte) error { return disk.WriteFile(string(f), data, 0o600) }
func (f memberFile) String() string          { return string(f) }
