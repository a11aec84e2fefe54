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

const (
	identityFile = "identity"
	refillAdvice = "if a majority of the other replicas is sound, empty the folder and start again, and they will refill it; otherwise keep it for `quarry recover`"
)

// identity says whose folder this is. Saving it is what makes the folder a
// member's.
type identity struct {
	Cluster, ID uint64
	// Damaged is set from when damage is found until the replica has caught up.
	Damaged bool
	Lineage Lineage `json:",omitempty"`
	// GivenUpFor is a lineage that descends from this one and has opened.
	GivenUpFor Lineage `json:",omitempty"`
	Aside      *aside  `json:",omitempty"`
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
			return fmt.Errorf("%w; %s", err, refillAdvice)
		}
		if err != nil || s.Aside == nil {
			return err
		}
		return s.setAside(names)
	}
	if slices.ContainsFunc(names, isSegment) {
		return errors.New("it holds a log but no identity file; " + refillAdvice)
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
	repaired := identity{Cluster: s.Cluster, ID: s.ID, Lineage: s.Lineage}
	s.host.Run(FileQueue, func() error { return saveIdentity(s.folder, repaired) }, func() {
		s.identity = repaired
		done()
	})
}

// Greeting is what the dialler of a connection says of itself, and whom it expects to reach.
type Greeting struct {
	Cluster, From, To uint64
	Lineage           Lineage
	Membership        Membership
}

// Greeting returns this replica's to another. It may be called outside Do, though not during it.
func (c *Core) Greeting(to uint64) Greeting {
	return Greeting{Cluster: c.identity.Cluster, From: c.identity.ID, To: to, Lineage: c.identity.Lineage, Membership: c.members.newest}
}

// Handshake checks a new connection. A replica with an empty folder becomes the one that is expected.
func (c *Core) Handshake(g Greeting) error {
	cluster, id := g.Cluster, g.To
	switch own := c.identity; {
	case cluster == 0 || id == 0:
		return Refused("the handshake names no cluster or no replica")
	case own.ID == 0 && own.seeded:
		return Refused("this replica holds restored state, and waits for `quarry init` to found a new cluster on it")
	case own.ID == 0 && g.Membership.Removed(id):
		return Refused("this is an empty replica, not the removed replica %d", id)
	case own.ID == 0:
		if err := c.join(identity{Cluster: cluster, ID: id, Lineage: g.Lineage}); err != nil {
			return err
		}
	case own.Cluster != cluster:
		return Refused("its data folder belongs to cluster %d, not %d", own.Cluster, cluster)
	case own.ID != id:
		return Refused("its data folder belongs to replica %d, not %d", own.ID, id)
	}
	if c.inLineage(g.Lineage) {
		c.members.learn(g.Membership)
	} else if dialler, ok := g.Membership.Member(g.From); ok {
		c.members.borrow(dialler)
	}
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
