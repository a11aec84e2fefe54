package core

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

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
	// Follows is the cluster that the MemberFile named when the folder got its ID.
	Follows uint64 `json:",omitempty"`
	// Damaged is set from when damage is found until the replica has caught up.
	Damaged bool
	// Unserved is set from when the folder is found empty until then too.
	Unserved bool `json:",omitempty"`
	// Founding says that the folder has the snapshot which founds its cluster, and perhaps no log yet.
	Founding bool `json:",omitempty"`
	// NeverGrows says that no release which gives a lone voter others can run its cluster, or has founded it.
	NeverGrows bool `json:",omitempty"`
	// HasMemberFile says that a MemberFile has been kept for this folder, and MemberFile names the last.
	HasMemberFile bool   `json:",omitempty"`
	MemberFile    string `json:",omitempty"`
	Forks         forks  `json:"Lineage,omitempty"`
	// GivenUpFor and Aside each say that a forced recovery has given this history up.
	GivenUpFor forks     `json:",omitempty"`
	Aside      *struct{} `json:",omitempty"`

	// halfRestored is not saved: a folder that has no identity file shows it by an UnfinishedSeed.
	halfRestored bool
}

func (id identity) givenUp() bool { return id.GivenUpFor != nil || id.Aside != nil }

// mended returns the identity of the same folder once it is whole.
func (id identity) mended() identity {
	return identity{Cluster: id.Cluster, ID: id.ID, Follows: id.Follows, NeverGrows: id.NeverGrows, HasMemberFile: id.HasMemberFile, MemberFile: id.MemberFile, Forks: id.Forks}
}

// identityStore keeps the identity, whose ID is 0 until the replica joins a cluster.
type identityStore struct {
	folder disk.Folder
	host   Host
	logger *slog.Logger

	identity
	// seeded says that the folder holds restored state to found a cluster on.
	seeded bool

	// writing orders the writes of save and saveBehind, and unsaved is what the latter has yet to write.
	writing sync.Mutex
	unsaved atomic.Pointer[identity]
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
		if s.givenUp() {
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
	s.halfRestored = slices.Contains(names, UnfinishedSeed)
	if err := s.flaw(); err != nil {
		return err
	}
	s.seeded = slices.Contains(names, seedFile)
	// A snapshot without an identity is left from a founding that was cut short.
	return removeAll(s.folder, slices.DeleteFunc(names, func(name string) bool { return !isSnapshot(name) }))
}

func saveIdentity(folder disk.Folder, id identity) error {
	_, err := blockfile.Save(folder, identityFile, disk.Unpaced, func(w io.Writer) error { return blockfile.Write(w, id, nil) })
	return err
}

// save holds up the whole replica until the disk has finished, so it is only for events that cannot go on sooner.
func (s *identityStore) save(id identity) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.unsaved.Store(nil)
	if err := saveIdentity(s.folder, id); err != nil {
		return err
	}
	s.identity = id
	return nil
}

// saveBehind is for a change that matters only at the next start. It is durable before whatever is logged after it.
func (s *identityStore) saveBehind(id identity) {
	s.identity = id
	s.unsaved.Store(&id)
	s.host.Run(LogQueue, func() error {
		s.writing.Lock()
		defer s.writing.Unlock()
		if unsaved := s.unsaved.Swap(nil); unsaved != nil {
			return saveIdentity(s.folder, *unsaved)
		}
		return nil
	}, nil)
}

func (s *identityStore) markDamaged(cause error) error {
	s.logger.Error("the data folder is damaged; dropping what cannot be trusted, to fetch it from the other replicas", "error", cause)
	s.Damaged = true
	return saveIdentity(s.folder, s.identity)
}

// markOpened follows the opening of the log, which creates it.
func (s *identityStore) markOpened(empty bool) error {
	if !s.Founding && (s.Unserved || !empty) {
		return nil
	}
	s.Founding, s.Unserved = false, s.Unserved || empty
	return saveIdentity(s.folder, s.identity)
}

// markFounder records that the folder was empty only because its cluster is new.
func (s *identityStore) markFounder() error {
	if !s.Unserved || s.Damaged {
		return nil
	}
	return s.save(s.mended())
}

// markNeverGrows spares the next start the question, since the commit that has answered it is saved only with a later entry.
func (s *identityStore) markNeverGrows() {
	id := s.identity
	id.NeverGrows = true
	s.saveBehind(id)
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
