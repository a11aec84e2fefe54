package core

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

const (
	seedFile = "seed"
	// UnfinishedSeed is the file that keeps a replica from starting on a folder, until Seed has finished.
	UnfinishedSeed = seedFile + blockfile.PartialSuffix
	// foundingTerm is the term of the snapshot that a cluster starts from. No
	// leader ever has it.
	foundingTerm = 1
)

// Found creates a cluster of the replicas at addresses, numbered from 1, of
// which this is replica id. It is one atomic step on one disk: the others start
// out empty and are filled like any wiped replica.
func (c *Core) Found(id uint64, addresses []string) error {
	if c.identity.ID != 0 {
		return ErrAlreadyInitialised
	}
	if id == 0 || id > uint64(len(addresses)) || len(addresses) > MaxMembers {
		return Refused("replica %d cannot found a cluster of %d", id, len(addresses))
	}
	if err := c.CheckBlankFounding(addresses); err != nil && !c.identity.seeded {
		return err
	}
	header := snapshotHeader{Position: wal.Position{Term: foundingTerm, Index: 1}, Cluster: c.random.Uint64() | 1, Blank: true}
	for i, address := range addresses {
		header.Membership = header.Membership.with(Member{ID: uint64(i + 1), Address: address})
	}
	if err := c.saveFoundingSnapshot(header); err != nil {
		return err
	}
	if err := c.join(identity{Cluster: header.Cluster, ID: id, Follows: c.memberFile.record.Load().Cluster, Founding: true, NeverGrows: true}); err != nil {
		return err
	}
	return removeAll(c.config.Folder, []string{seedFile})
}

// CheckBlankFounding says why this replica must be no part of a cluster that is founded on no state, if it must not.
func (c *Core) CheckBlankFounding(addresses []string) error {
	if cluster := c.awaitedBy(); cluster != "" {
		return fmt.Errorf("%w: %s", ErrAlreadyInitialised, cluster)
	}
	return c.memberFile.checkFounding(addresses)
}

func (c *Core) saveFoundingSnapshot(header snapshotHeader) error {
	save := func(state io.WriterTo) error {
		_, err := blockfile.Save(c.config.Folder, snapshotName(header.Index, 0), disk.Unpaced, func(w io.Writer) error {
			return blockfile.Write(w, header, state)
		})
		return err
	}
	if !c.identity.seeded {
		return save(nil)
	}
	_, err := blockfile.Load(c.config.Folder, seedFile, func(r io.Reader) error {
		var seed snapshotHeader
		state, err := blockfile.NewReader(r, &seed)
		if err != nil {
			return err
		}
		header.Index, header.Blank = seed.Index, false
		return save(bufio.NewReader(state))
	})
	return err
}

// Seed puts a state machine's snapshot at index into an unused folder, for
// Found to start a new cluster from.
func Seed(folder disk.Folder, index uint64, state io.WriterTo) error {
	if err := CheckUnused(folder); err != nil {
		return err
	}
	_, err := blockfile.Save(folder, seedFile, disk.Unpaced, func(w io.Writer) error {
		return blockfile.Write(w, snapshotHeader{Position: wal.Position{Index: max(index, 1)}}, state)
	})
	return err
}

// CheckUnused refuses a folder that holds more than a file system or an unfinished
// Seed leaves there.
func CheckUnused(folder disk.Folder) error {
	names, err := folder.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, identityFile) {
		return fmt.Errorf("%w: the folder belongs to a replica; choose an empty one", ErrAlreadyInitialised)
	}
	if slices.Contains(names, seedFile) {
		return errors.New("the folder holds what an earlier restore or recovery wrote; start a replica on it, or choose an empty one")
	}
	harmless := []string{disk.LockFile, UnfinishedSeed, "lost+found/"}
	for _, name := range names {
		if !slices.Contains(harmless, name) && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("the folder holds %q; choose an empty one", name)
		}
	}
	return nil
}
