package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/disk"
)

// MemoVariable gives a replica its --memo-dir. Earlier releases ignore it.
const MemoVariable = "QUARRY_MEMO_DIR"

// NewMemoDir makes a folder for replicas' memos, which remove takes away. Without a tmpfs it returns "".
func NewMemoDir() (dir string, remove func(), _ error) {
	for _, parent := range []string{os.TempDir(), consensus.DefaultMemoDir} {
		if consensus.CheckMemoDir(parent) == nil {
			scratch, err := disk.NewScratch(parent, "quarry-memos-")
			if err != nil {
				return "", nil, err
			}
			return scratch.Path, func() { _ = scratch.Remove() }, nil
		}
	}
	return "", func() {}, nil
}

// KeepMemory says whether the next starts are in the same boot as the last. By default each
// is like one after a reboot, so that a replica finds no memo and a Kill is like a power cut.
func (p *Process) KeepMemory(keep bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keepsMemory = keep
}

// prepareMemory returns what a replica needs in its environment, to keep its memo on a machine of its own.
func (p *Process) prepareMemory() (env []string, err error) {
	if !slices.Contains(p.args, RoleMeta) {
		return nil, nil
	}
	parent, err := p.cluster.memoDir()
	if err != nil || parent == "" {
		return []string{MemoVariable + "=off"}, err
	}
	dir := filepath.Join(parent, p.Name)
	if !p.keepsMemory {
		err = os.RemoveAll(dir)
	}
	return []string{MemoVariable + "=" + dir}, errors.Join(err, os.MkdirAll(dir, 0o700))
}

// memoDir is made when the first replica starts.
func (c *Cluster) memoDir() (_ string, err error) {
	c.memos.Lock()
	defer c.memos.Unlock()
	if c.memos.dir == "" {
		c.memos.dir, c.memos.remove, err = NewMemoDir()
	}
	return c.memos.dir, err
}

func (c *Cluster) removeMemos() {
	c.memos.Lock()
	defer c.memos.Unlock()
	if c.memos.remove != nil {
		c.memos.remove()
	}
}
