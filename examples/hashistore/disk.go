package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"quarry.example/quarry/storekit"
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
	defer s.kit.Saving()()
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
	if name == storekit.FolderRecord {
		value = s.withCounts(value)
	}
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

var errIncomplete = errors.New("the data folder is not whole")

// incomplete refuses a folder that lacks a file.
func (s *store) incomplete(cause error) error {
	return fmt.Errorf("%w: %w: put the right file back, or if it is lost, run `quarry store remove %d --give-up-keys`, "+
		"and start an empty folder under a new ID", errIncomplete, cause, s.ID)
}
