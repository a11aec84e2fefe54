package core

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

const (
	identityFile = "identity"
	refillAdvice = "if a majority of the other replicas is sound, empty the folder and start again, and they will refill it; otherwise keep it for `quarry recover`"
)

// identity says whose folder this is. Saving it is what makes the folder a
// member's.
type identity struct {
	Cluster, ID uint64
	// Claimed is the version of the membership by which a greeting gave an empty folder its ID.
	Claimed uint64 `json:",omitempty"`
	// Damaged is set from when damage is found until the replica has caught up.
	Damaged bool
	// Unserved is set from when the folder is found empty until then too.
	Unserved bool  `json:",omitempty"`
	Forks    forks `json:"Lineage,omitempty"`
	// GivenUpFor and Aside each say that a forced recovery has given this history up.
	GivenUpFor forks     `json:",omitempty"`
	Aside      *struct{} `json:",omitempty"`
}

// flaw says why the folder may lack something that its replica once held, or is nil if the folder is whole.
// Only a whole folder counts as a sound disk, whatever another may hold.
func (id identity) flaw() error {
	switch {
	case id.Damaged:
		return errors.New("its data folder was found damaged, and it has not served since")
	case id.Unserved:
		return errors.New("its data folder was found empty, and it has not served since")
	}
	return nil
}

func (id identity) whole() bool { return id.flaw() == nil }

// mended returns the identity of the same folder once it is whole.
func (id identity) mended() identity {
	return identity{Cluster: id.Cluster, ID: id.ID, Forks: id.Forks}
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
		if s.GivenUpFor != nil || s.Aside != nil {
			return errGivenUp
		}
		return err
	}
	segments, err := wal.Files(s.folder, names)
	if err != nil {
		return err
	}
	if len(segments) > 0 {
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

func (s *identityStore) markUnserved() error {
	if s.Unserved {
		return nil
	}
	s.Unserved = true
	return saveIdentity(s.folder, s.identity)
}

// markFounder records that the folder was empty only because its cluster is new.
func (s *identityStore) markFounder() error {
	if !s.Unserved || s.Damaged {
		return nil
	}
	return s.save(s.mended())
}

func (s *identityStore) clearDamage(done func()) {
	if s.whole() {
		done()
		return
	}
	repaired := s.mended()
	s.host.Run(FileQueue, func() error { return saveIdentity(s.folder, repaired) }, func() {
		s.identity = repaired
		done()
	})
}

// Greeting is what the dialler of a connection says of itself, and whom it expects to reach.
type Greeting struct {
	Cluster, From, To uint64
	Membership        Membership
	Side
}

// Greeting returns this replica's to another. It may be called outside Do, though not during it.
func (c *Core) Greeting(to uint64) Greeting {
	return Greeting{Cluster: c.identity.Cluster, From: c.identity.ID, To: to, Membership: c.members.newest, Side: c.Side()}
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
		if err := c.join(g.addressee()); err != nil {
			return err
		}
	case own.Cluster != cluster:
		return Refused("its data folder belongs to cluster %d, not %d", own.Cluster, cluster)
	case c.claimedInError(g):
		return c.reclaim(g)
	case own.ID != id:
		return Refused("its data folder belongs to replica %d, not %d", own.ID, id)
	case !slices.Equal(g.Forks, own.Forks):
		return c.refuseOtherSide(g)
	}
	c.members.learn(g.Membership)
	if dialler, ok := g.Membership.Member(g.From); ok && c.members.newest.Removed(g.From) {
		// It must be told, or it would wait for members that have forgotten its address.
		c.members.addPeer(dialler)
	}
	return nil
}

func (g Greeting) addressee() identity {
	return identity{Cluster: g.Cluster, ID: g.To, Claimed: g.Membership.Version, Unserved: true, Forks: g.Forks}
}

// claimedInError reports whether this replica still holds nothing, and has its ID from an older membership
// than the greeting's, or one that has been given up. Whoever greeted it first may have had an old disk, or a log yet to replay.
func (c *Core) claimedInError(g Greeting) bool {
	_, member := g.Membership.Member(g.To)
	newer := g.Membership.Version > c.identity.Claimed && g.Membership.Version >= c.members.newest.Version
	renumbered := newer && g.To != c.identity.ID && slices.Equal(g.Forks, c.identity.Forks)
	return member && (renumbered || g.Forks.descendFrom(c.identity.Forks)) && c.raft.log.last.Index == 0
}

// ErrReopen stops an empty replica that has taken another ID. The caller must open it again.
var ErrReopen = errors.New("this empty replica starts again as another member")

// reclaim takes the ID that the greeting expects. The replica is opened again, empty.
func (c *Core) reclaim(g Greeting) error {
	c.config.Logger.Warn("this empty replica was taken for an earlier member at its address; starting again", "was", c.identity.ID, "replica", g.To)
	c.Stop(cmp.Or(c.identity.save(g.addressee()), ErrReopen))
	return Refused("it is starting again, as replica %d", g.To)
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
