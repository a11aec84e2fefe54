package core

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quarry.example/quarry/internal/blockfile"
	"quarry.example/quarry/internal/disk"
	"quarry.example/quarry/internal/wal"
)

const (
	identityFile = "identity"
	seedFile     = "seed"
	// foundingTerm is the term of the snapshot that a cluster starts from. No
	// leader ever has it.
	foundingTerm = 1
)

// identity says whose folder this is. Saving it is what makes the folder a
// member's.
type identity struct {
	Cluster, ID uint64
	// Damaged is set from when damage is found until the replica has caught up.
	Damaged bool
}

func (c *Core) loadIdentity() error {
	names, err := c.Folder.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, identityFile) {
		if _, err = blockfile.Check(c.Folder, identityFile, &c.identity); errors.Is(err, disk.ErrDamaged) {
			return fmt.Errorf("%w; empty the folder and start again, and the other replicas will refill it", err)
		}
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, wal.FilePrefix) }) {
		return errors.New("it holds a log but no identity file; empty the folder and start again, and the other replicas will refill it")
	}
	c.seeded = slices.Contains(names, seedFile)
	// A snapshot without an identity is left from a founding that was cut short.
	return removeAll(c.Folder, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, snapshotPrefix) }))
}

func saveIdentity(folder disk.Folder, id identity) error {
	_, err := blockfile.Save(folder, identityFile, disk.Unpaced, func(w io.Writer) error { return blockfile.Write(w, id, nil) })
	return err
}

func (c *Core) noteDamage(cause error) error {
	c.Logger.Error("the data folder is damaged; dropping what cannot be trusted, to fetch it from the other replicas", "error", cause)
	c.identity.Damaged = true
	return saveIdentity(c.Folder, c.identity)
}

func (c *Core) clearDamage(done func()) {
	if !c.identity.Damaged {
		done()
		return
	}
	repaired := identity{Cluster: c.identity.Cluster, ID: c.identity.ID}
	c.Host.Run(FileLane, func() error { return saveIdentity(c.Folder, repaired) }, func() {
		c.identity = repaired
		done()
	})
}

// Greet is told that a replica of cluster takes this one for replica id. A
// replica with an empty folder believes it.
func (c *Core) Greet(cluster, id uint64, m Membership) error {
	switch own := c.identity; {
	case cluster == 0 || id == 0:
		return Refused("the greeting names no cluster or no replica")
	case own.ID == 0 && c.seeded:
		return Refused("this replica holds restored state, and waits for `quarry init` to found a new cluster on it")
	case own.ID == 0 && m.Removed(id):
		return Refused("this is an empty replica, not the removed replica %d", id)
	case own.ID == 0:
		if err := c.assume(identity{Cluster: cluster, ID: id}); err != nil {
			return err
		}
	case own.Cluster != cluster:
		return Refused("its data folder belongs to cluster %d, not %d", own.Cluster, cluster)
	case own.ID != id:
		return Refused("its data folder belongs to replica %d, not %d", own.ID, id)
	}
	c.Learn(m)
	return nil
}

func (c *Core) assume(id identity) error {
	err := saveIdentity(c.Folder, id)
	if err == nil {
		c.identity = id
		err = c.boot()
	}
	if err != nil {
		c.Stop(err)
		return err
	}
	c.Logger.Info("joined a cluster", "cluster", id.Cluster, "replica", id.ID)
	return nil
}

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
	header := snapshotHeader{Position: wal.Position{Term: foundingTerm, Index: 1}, Cluster: c.random.Uint64() | 1, Blank: true}
	for i, address := range addresses {
		header.Membership = header.Membership.with(Member{ID: uint64(i + 1), Address: address})
	}
	if err := c.saveFoundingSnapshot(header); err != nil {
		return err
	}
	if err := c.assume(identity{Cluster: header.Cluster, ID: id}); err != nil {
		return err
	}
	return removeAll(c.Folder, []string{seedFile})
}

func (c *Core) saveFoundingSnapshot(header snapshotHeader) error {
	save := func(state io.WriterTo) error {
		_, err := blockfile.Save(c.Folder, snapshotName(header.Index, 0), disk.Unpaced, func(w io.Writer) error {
			return blockfile.Write(w, header, state)
		})
		return err
	}
	if !c.seeded {
		return save(nil)
	}
	_, err := blockfile.Load(c.Folder, seedFile, func(r io.Reader) error {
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
	names, err := folder.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, identityFile) {
		return fmt.Errorf("%w: the folder belongs to a replica; choose an empty one", ErrAlreadyInitialised)
	}
	_, err = blockfile.Save(folder, seedFile, disk.Unpaced, func(w io.Writer) error {
		return blockfile.Write(w, snapshotHeader{Position: wal.Position{Index: max(index, 1)}}, state)
	})
	return err
}
