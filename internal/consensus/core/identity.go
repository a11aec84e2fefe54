package core

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

const identityFile = "identity"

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
	c.learn(m)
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
