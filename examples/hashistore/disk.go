package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"
)

// lockFolder keeps a second process out, which the replicas would take for one on an old copy.
func (s *store) lockFolder() (err error) {
	if s.lock, err = os.Open(s.dir); err == nil && syscall.Flock(int(s.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return fmt.Errorf("%s is in use by another process", s.dir)
	}
	return err
}

// durably makes one write to the folder. The store stops at the first that fails, since it cannot tell what the disk then has.
func (s *store) durably(write func() error) error {
	err := s.life.Err()
	for _, step := range []func() error{func() error { return s.disk(false) }, write, func() error { return s.disk(true) }} {
		if err == nil {
			err = step()
		}
	}
	return s.stopAt(err)
}

// promise makes a write that other stores will rely on.
func (s *store) promise(write func() error) error {
	if err := s.durably(write); err != nil {
		return err
	}
	return s.stopAt(s.kit.Synced())
}

func (s *store) Record(name string) ([]byte, error) {
	value, err := os.ReadFile(filepath.Join(s.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value, err
}

func (s *store) SaveRecord(name string, value []byte) error {
	path := filepath.Join(s.dir, name)
	return s.durably(func() error {
		if err := errors.Join(os.WriteFile(path+".new", value, 0o600), syncPath(path+".new")); err != nil {
			return err
		}
		return errors.Join(os.Rename(path+".new", path), syncPath(s.dir))
	})
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// logFile has a group's entries, term and vote.
type logFile struct {
	*boltdb.BoltStore
	store *store
}

func (f logFile) StoreLog(entry *raft.Log) error { return f.StoreLogs([]*raft.Log{entry}) }

func (f logFile) StoreLogs(entries []*raft.Log) error {
	return f.store.promise(func() error { return f.BoltStore.StoreLogs(entries) })
}

func (f logFile) DeleteRange(first, last uint64) error {
	return f.store.durably(func() error { return f.BoltStore.DeleteRange(first, last) })
}

func (f logFile) Set(key, value []byte) error {
	return f.store.promise(func() error { return f.BoltStore.Set(key, value) })
}

// SetUint64 hides its error, at which the library would panic. The store has stopped by then, and sends nothing more.
func (f logFile) SetUint64(key []byte, value uint64) error {
	_ = f.store.promise(func() error { return f.BoltStore.SetUint64(key, value) })
	return nil
}

type snapshotFiles struct {
	raft.SnapshotStore
	store *store
}

func (f snapshotFiles) Create(version raft.SnapshotVersion, index, term uint64, peers raft.Configuration, peersAt uint64, t raft.Transport) (raft.SnapshotSink, error) {
	sink, err := f.SnapshotStore.Create(version, index, term, peers, peersAt, t)
	return snapshotFile{sink, f.store}, err
}

type snapshotFile struct {
	raft.SnapshotSink
	store *store
}

func (f snapshotFile) Close() error { return f.store.promise(f.SnapshotSink.Close) }
