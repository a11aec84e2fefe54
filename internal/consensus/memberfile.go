package consensus

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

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

func (f memberFile) Read() ([]byte, error)   { return os.ReadFile(string(f)) }
func (f memberFile) Write(data []byte) error { return disk.WriteFile(string(f), data, 0o600) }
func (f memberFile) String() string          { return string(f) }
