package core

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
)

const identityFile = "identity"

// identity says whose folder this is. Saving it is what makes the folder a
// member's.
type identity struct {
	Cluster, ID uint64
	// Damaged is set from when damage is found until the replica has caught up.
	Damaged bool
}

// identityStore keeps the identity, whose ID is 0 until the replica joins a cluster.
type identityStore struct {
	folder disk.Folder
	host   Host
	logger *slog.Logger

	identity
	// seeded says that the folder holds restored state to found a cluster on.
	seeded bool
}

func (s *identityStore) load() error {
	names, err := s.folder.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, identityFile) {
		_, err = blockfile.Check(s.folder, identityFile, &s.identity)
		if errors.Is(err, disk.ErrDamaged) {
			return fmt.Errorf("%w; empty the folder and start again, and the other replicas will refill it", err)
		}
		return err
	}
	if slices.ContainsFunc(names, isSegment) {
		return errors.New("it holds a log but no identity file; empty the folder and start again, and the other replicas will refill it")
	}
	if slices.Contains(names, blockfile.SpareFile) {
		return fmt.Errorf("it holds a file named %q, which a replica would write over, and no identity file: choose an empty folder", blockfile.SpareFile)
	}
	s.seeded = slices.Contains(names, seedFile)
	// A snapshot without an identity is left from a founding that was cut short.
	return removeAll(s.folder, slices.DeleteFunc(names, func(name string) bool { return !isSnapshot(name) }))
}

func saveIdentity(folder disk.Folder, id identity) error {
	_, err := blockfile.Save(folder, identityFile, disk.Unpaced, func(w io.Writer) error { return blockfile.Write(w, id, nil) })
	return err
}

func (s *identityStore) save(id identity) error {
	if err := saveIdentity(s.folder, id); err != nil {
		return err
	}
	s.identity = id
	return nil
}

func (s *identityStore) markDamaged(cause error) error {
	s.logger.Error("the data folder is damaged; dropping what cannot be trusted, to fetch it from the other replicas", "error", cause)
	s.Damaged = true
	return saveIdentity(s.folder, s.identity)
}

func (s *identityStore) clearDamage(done func()) {
	if !s.Damaged {
		done()
		return
	}
	repaired := identity{Cluster: s.Cluster, ID: s.ID}
	s.host.Run(FileQueue, func() error { return saveIdentity(s.folder, repaired) }, func() {
		s.identity = repaired
		done()
	})
}

// Handshake checks a new connection, whose dialler belongs to cluster and expects to
// reach replica id. A replica with an empty folder takes that identity.
func (c *Core) Handshake(cluster, id uint64, m Membership) error {
	switch own := c.identity; {
	case cluster == 0 || id == 0:
		return Refused("the handshake names no cluster or no replica")
	case own.ID == 0 && own.seeded:
		return Refused("this replica holds restored state, and waits for `quarry init` to found a new cluster on it")
	case own.ID == 0 && m.Removed(id):
		return Refused("this is an empty replica, not the removed replica %d", id)
	case own.ID == 0:
		if err := c.join(identity{Cluster: cluster, ID: id}); err != nil {
			return err
		}
	case own.Cluster != cluster:
		return Refused("its data folder belongs to cluster %d, not %d", own.Cluster, cluster)
	case own.ID != id:
		return Refused("its data folder belongs to replica %d, not %d", own.ID, id)
	}
	c.members.learn(m)
	return nil
}

func (c *Core) join(id identity) error {
	err := c.identity.save(id)
	if err == nil {
		err = c.startRaft()
	}
	if err != nil {
		c.Stop(err)
		return err
	}
	c.config.Logger.Info("joined a cluster", "cluster", id.Cluster, "replica", id.ID)
	return nil
}
