package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
)

const (
	logName, snapshotsName = "log", "snapshots"
	// leastLogBytes is what bbolt writes into a new file. It would make an empty one anew, and crashes on a shorter one.
	leastLogBytes = 16 << 10
)

// files are those in a copy's folder, as the library's stores. Whatever another store may rely on is synced, and marked by the kit.
type files struct {
	// BoltStore has the entries, the term and the vote.
	*boltdb.BoltStore
	*raft.FileSnapshotStore
	store interface {
		durably(write func() error) error
		promise(write func() error) error
	}
	dir     string
	counter *counter
	// blank says that the log had not been given its buckets when it was opened, as a crash of an earlier release may have left it.
	blank bool
	// covered is the index of the newest snapshot.
	covered atomic.Uint64
}

func (s *store) folderOf(c copyRecord) string { return filepath.Join(s.dir, copiesFolder, c.Folder) }

// createFiles comes before the copy's record is saved, so a copy that lacks its log has lost it.
func (s *store) createFiles(c copyRecord) error {
	dir := s.folderOf(c)
	return s.durably(func() error {
		if err := os.MkdirAll(filepath.Join(dir, snapshotsName), 0o700); err != nil {
			return err
		}
		log, err := boltdb.NewBoltStore(filepath.Join(dir, logName))
		if err != nil {
			return err
		}
		return errors.Join(log.Close(), syncPath(dir), syncPath(filepath.Dir(dir)))
	})
}

// openFiles changes no log if it is only to check them, since a folder that is refused must not come to look newer.
func (s *store) openFiles(c copyRecord, onlyToCheck bool) (f *files, err error) {
	f = &files{store: s, dir: s.folderOf(c), counter: s.counterOf(c)}
	path := filepath.Join(f.dir, logName)
	info, err := os.Stat(path)
	if err != nil {
		return nil, s.incomplete(err)
	}
	count, least := uint64(0), int64(leastLogBytes)
	if info.Size() >= least {
		count, least, err = countOf(path)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case info.Size() < least:
		return nil, s.incomplete(fmt.Errorf("%s is cut short", path))
	case count < f.counter.count.Load():
		return nil, s.incomplete(fmt.Errorf("%s is older than the rest", path))
	}
	f.blank = count < 2
	if f.FileSnapshotStore, err = raft.NewFileSnapshotStore(f.dir, 1, io.Discard); err != nil {
		return nil, err
	}
	if f.BoltStore, err = boltdb.New(boltdb.Options{Path: path, BoltOptions: &bbolt.Options{ReadOnly: onlyToCheck}}); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !onlyToCheck {
		// Opening it was one more.
		f.counter.count.Store(count + 1)
	}
	return f, nil
}

// checkFiles fails if a copy's snapshot and log together lack anything.
func (s *store) checkFiles(c copyRecord) error {
	f, err := s.openFiles(c, true)
	if err != nil {
		return err
	}
	defer f.Close()
	if f.blank {
		return nil
	}
	first, firstErr := f.FirstIndex()
	newest, err := f.newest()
	if err := errors.Join(firstErr, err); err != nil {
		return err
	}
	if first > newest.Index+1 {
		return s.incomplete(fmt.Errorf("%s has no snapshot, with its meta.json, of the entries before %d", filepath.Join(f.dir, snapshotsName), first))
	}
	if newest.ID == "" {
		return nil
	}
	if _, err := os.Stat(filepath.Join(f.dir, snapshotsName, newest.ID, "state.bin")); err != nil {
		return s.incomplete(err)
	}
	return nil
}

// newest has the index 0 if there is no snapshot.
func (f *files) newest() (raft.SnapshotMeta, error) {
	saved, err := f.List()
	if len(saved) == 0 {
		return raft.SnapshotMeta{}, err
	}
	return *saved[0], err
}

// prepare comes before Raft runs. It saves a leader's snapshot, if one has arrived, and finishes what a crash has cut short.
func (f *files) prepare(arrived *installation, t raft.Transport) error {
	if err := errors.Join(f.dropUnfinished(), f.ReapSnapshots()); err != nil {
		return err
	}
	if arrived != nil {
		if err := f.save(arrived, t); err != nil {
			return err
		}
	}
	newest, err := f.newest()
	if err != nil || newest.Index == 0 {
		return err
	}
	f.covered.Store(newest.Index)
	return f.cutLog(position{newest.Term, newest.Index})
}

func (f *files) save(m *installation, t raft.Transport) error {
	sink, err := f.Create(m.SnapshotVersion, m.LastLogIndex, m.LastLogTerm, raft.DecodeConfiguration(m.Configuration), m.ConfigurationIndex, t)
	if err != nil {
		return err
	}
	if _, err := sink.Write(m.Data); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

// cutLog has the log begin with a snapshot's last entry, or a stand-in for it, and keeps what follows only if that agrees.
// The library would keep entries that never committed, and send them on as if they had. Any step may be the last before a crash.
func (f *files) cutLog(saved position) error {
	end, endErr := f.termAt(saved.Index)
	next, nextErr := f.termAt(saved.Index + 1)
	last, err := f.LastIndex()
	if err := errors.Join(endErr, nextErr, err); err != nil {
		return err
	}
	if end != saved.Term {
		if end != 0 || next < saved.Term {
			err = f.DeleteRange(saved.Index, last)
		}
		if err == nil {
			err = f.StoreLog(&raft.Log{Index: saved.Index, Term: saved.Term, Type: raft.LogNoop})
		}
	}
	if err != nil {
		return err
	}
	return f.DeleteRange(0, saved.Index-1)
}

// termAt is 0 if the log has no such entry.
func (f *files) termAt(index uint64) (uint64, error) {
	var entry raft.Log
	if err := f.GetLog(index, &entry); !errors.Is(err, raft.ErrLogNotFound) {
		return entry.Term, err
	}
	return 0, nil
}

func (f *files) counted(write func() error) func() error {
	return func() error { return f.counter.transact(write) }
}

func (f *files) StoreLog(entry *raft.Log) error { return f.StoreLogs([]*raft.Log{entry}) }

func (f *files) StoreLogs(entries []*raft.Log) error {
	return f.store.promise(f.counted(func() error { return f.BoltStore.StoreLogs(entries) }))
}

func (f *files) DeleteRange(first, last uint64) error {
	return f.store.durably(f.counted(func() error { return f.BoltStore.DeleteRange(first, last) }))
}

func (f *files) Set(key, value []byte) error {
	return f.store.promise(f.counted(func() error { return f.BoltStore.Set(key, value) }))
}

// SetUint64 hides its error, at which the library would panic. The store has stopped by then, and sends nothing more.
func (f *files) SetUint64(key []byte, value uint64) error {
	_ = f.store.promise(f.counted(func() error { return f.BoltStore.SetUint64(key, value) }))
	return nil
}

// dropUnfinished deletes the snapshots that the library leaves after a crash or on a full disk. Only one is written at a time.
func (f *files) dropUnfinished() error {
	dir := filepath.Join(f.dir, snapshotsName)
	all, err := os.ReadDir(dir)
	for _, snapshot := range all {
		if filepath.Ext(snapshot.Name()) == ".tmp" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, snapshot.Name())))
		}
	}
	return err
}

func (f *files) Create(version raft.SnapshotVersion, index, term uint64, peers raft.Configuration, peersAt uint64, t raft.Transport) (raft.SnapshotSink, error) {
	sink, err := f.FileSnapshotStore.Create(version, index, term, peers, peersAt, t)
	if err != nil {
		return nil, errors.Join(err, f.dropUnfinished())
	}
	return snapshotFile{sink, f, index}, nil
}

type snapshotFile struct {
	raft.SnapshotSink
	files *files
	index uint64
}

func (s snapshotFile) Close() error {
	err := s.files.store.promise(s.SnapshotSink.Close)
	if err == nil {
		s.files.covered.Store(s.index)
	}
	return err
}

func (s snapshotFile) Cancel() error {
	return errors.Join(s.SnapshotSink.Cancel(), s.files.dropUnfinished())
}
