package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

const (
	copiesRecord = "copies"
	// copiesFolder has a folder for each copy. Any that the record does not name is left over.
	copiesFolder = "regions"
)

// settings are what a store is started with.
type settings struct {
	storekit.Config
	dir, http string
	// logEntries is how many a snapshot follows, and how many are kept behind it.
	logEntries uint64
	hooks
}

// hooks are for tests to make disks fail, and to hold up messages and writes. See storetest.Setting.
type hooks struct {
	disk      func(written bool) error
	hear      func(from uint64)
	link      func(net.Listener) net.Listener
	proposing func()
}

func noHooks() hooks {
	return hooks{func(bool) error { return nil }, func(uint64) {}, func(l net.Listener) net.Listener { return l }, func() {}}
}

// store is a storekit.Store.
type store struct {
	settings
	versions
	kit      *storekit.Kit
	life     context.Context
	stop     context.CancelCauseFunc
	running  sync.WaitGroup
	lock     *os.File
	clients  sync.Map // store ID to *http.Client
	counters sync.Map // a copy's folder to *counter

	// broken are the copies that an earlier release saved without a log, and then crashed. Open drops them, and they are given or granted again.
	broken []uint64
	// unmade are such copies that the kit knows of, and that can have had no write. Open makes their logs.
	unmade []copyRecord

	// saving is held from a change of the copies until that is on disk, and mu only while they are looked at.
	saving, mu sync.Mutex
	copies     map[uint64]copyRecord
	groups     map[uint64]*group
}

// copyRecord is what the store must know of a copy before its log has been replayed.
type copyRecord struct {
	// Region has the peers that were last applied. Its ConfVer is the index of their entry.
	Region region.Region
	Folder string
	// Founded says that this store wrote the log's first entry.
	Founded bool
	// The store may have had a copy before, whose promises are gone. So this one heeds no term before that of the
	// leader who gave it, and neither votes nor campaigns until it has all that the leader had.
	Joined position
	// Restored says that the region has had no leader since the cluster was restored.
	Restored bool
}

// start returns once the store has registered. It runs until ctx ends or it fails, and must then be waited for.
func start(ctx context.Context, given settings) (s *store, err error) {
	s = &store{settings: given, versions: newVersions(), copies: map[uint64]copyRecord{}, groups: map[uint64]*group{}}
	s.life, s.stop = context.WithCancelCause(ctx)
	s.FixedRegions, s.Logger = true, cmp.Or(s.Logger, slog.Default())
	if err = s.begin(); err != nil {
		s.stop(err)
		return nil, s.wait()
	}
	return s, nil
}

func (s *store) begin() error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if err := s.lockFolder(); err != nil {
		return err
	}
	// A folder that is refused must not have registered, or the whole one would then pass for an old copy.
	if err := s.loadCopies(); err != nil {
		return err
	}
	listener, err := s.listen()
	if err != nil {
		return err
	}
	if s.kit, err = storekit.New(s.life, s.Config, s); err != nil {
		return errors.Join(err, listener.Close())
	}
	context.AfterFunc(s.kit.Context(), func() { s.stop(context.Cause(s.kit.Context())) })
	err = s.kit.Start()
	s.running.Go(func() { s.serve(listener) })
	return err
}

// savesOfAFirstWrite is how often a founder has the kit save before that: for its first entry, two terms, the two halves of
// its vote, its first entry as leader, and the write.
const savesOfAFirstWrite = 7

// loadCopies fails unless the folder has every file of theirs, but for a copy that has promised nothing, and whose log the kit's record never knew.
func (s *store) loadCopies() error {
	folders, _ := os.ReadDir(filepath.Join(s.dir, copiesFolder))
	saved, err := os.ReadFile(filepath.Join(s.dir, copiesRecord))
	if errors.Is(err, fs.ErrNotExist) && len(folders) == 0 {
		return s.loadCounts()
	} else if err != nil {
		return s.incomplete(err)
	}
	if err := json.Unmarshal(saved, &s.copies); err != nil {
		return fmt.Errorf("%s: %w", copiesRecord, err)
	}
	if err := s.loadCounts(); err != nil {
		return err
	}
	// The kit serves a region only once its record has that ID.
	var known storekit.Folder
	if record, _ := s.Record(storekit.FolderRecord); json.Unmarshal(record, &known) != nil {
		known.RegionID, known.Mark.Saves = math.MaxUint64, math.MaxUint64
	}
	for _, c := range s.copies {
		err := s.checkFiles(c)
		switch uncounted := errors.Is(err, errIncomplete) && s.counterOf(c).count.Load() == 0; {
		case uncounted && (slices.Contains(c.Region.Learners(), s.ID) || c.Founded && c.Region.ID > known.RegionID):
			s.broken = append(s.broken, c.Region.ID)
		case uncounted && c.Founded && known.Mark.Saves < savesOfAFirstWrite:
			s.unmade = append(s.unmade, c)
		case err != nil:
			return err
		}
	}
	return nil
}

// wait returns why the store has stopped, once it has let go of its folder.
func (s *store) wait() error {
	if <-s.life.Done(); s.kit != nil {
		_ = s.kit.Wait()
	}
	s.running.Wait()
	_ = s.lock.Close() // A nil one only fails.
	return context.Cause(s.life)
}

func (s *store) stopAt(err error) error {
	if err != nil {
		s.stop(err)
	}
	return err
}

// change saves what edit does to the copies, if it reports anything.
func (s *store) change(edit func(map[uint64]copyRecord) bool) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	copies := maps.Clone(s.copies)
	if !edit(copies) {
		return nil
	}
	encoded, err := json.Marshal(copies)
	if err == nil {
		err = s.SaveRecord(copiesRecord, encoded)
	}
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.copies = copies
	}
	return err
}

// find returns a nil group until Raft runs.
func (s *store) find(id uint64) (*group, copyRecord) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.groups[id]; g != nil && g.raft.Load() != nil {
		return g, s.copies[id]
	}
	return nil, s.copies[id]
}

func (s *store) Open(restored bool) error {
	for _, id := range s.broken {
		if err := s.Drop(id, storekit.Copy{}); err != nil {
			return err
		}
	}
	for _, c := range s.unmade {
		if err := errors.Join(os.RemoveAll(s.folderOf(c)), s.createFiles(c)); err != nil {
			return err
		}
	}
	var all []copyRecord
	err := s.change(func(copies map[uint64]copyRecord) bool {
		for id, c := range copies {
			c.Restored = c.Restored || restored
			copies[id], all = c, append(all, c)
		}
		// The record is there before any copy's folder is.
		return true
	})
	if err == nil {
		err = os.MkdirAll(filepath.Join(s.dir, copiesFolder), 0o700)
	}
	if err != nil {
		return err
	}
	folders, err := os.ReadDir(filepath.Join(s.dir, copiesFolder))
	for _, folder := range folders {
		if !slices.ContainsFunc(all, func(c copyRecord) bool { return c.Folder == folder.Name() }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, copiesFolder, folder.Name())))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range all {
		s.run(c, nil)
	}
	return err
}

func (s *store) Copies() (all []storekit.Copy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, c := range s.copies {
		r := c.Region
		if r.Leader = 0; s.groups[id] != nil {
			r.Leader = s.groups[id].leader()
		}
		all = append(all, storekit.Copy{Region: r})
	}
	return all
}

func (s *store) CopyOn(ctx context.Context, other uint64, key []byte) (storekit.Copy, error) {
	return call[storekit.Copy](ctx, s, other, "copy", 0, key)
}

func (s *store) copyOf(key []byte) storekit.Copy {
	for _, c := range s.Copies() {
		if c.Range.Contains(key) {
			return c
		}
	}
	return storekit.Copy{}
}

func (s *store) Create(r region.Region) error {
	r.Epoch.ConfVer = 1
	return s.add(copyRecord{Region: r, Founded: true})
}

// admission is a leader's offer of a copy.
type admission struct {
	Manifest storekit.Manifest
	Region   region.Region
	Last     position
}

func (s *store) admit(a admission) error {
	return s.kit.Admit(a.Manifest, a.Region, func() error { return s.add(copyRecord{Region: a.Region, Joined: a.Last}) })
}

// add starts an empty copy, unless the store has that one. The kit makes no two such calls at once.
func (s *store) add(c copyRecord) error {
	if _, held := s.find(c.Region.ID); held.Folder != "" {
		return nil
	}
	c.Folder = fmt.Sprint(c.Region.ID, "-", rand.Text())
	if err := s.createFiles(c); err != nil {
		return err
	}
	if err := s.change(func(copies map[uint64]copyRecord) bool { copies[c.Region.ID] = c; return true }); err != nil {
		return err
	}
	s.newCounter(c)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run(c, nil)
	return nil
}

func (s *store) Drop(id uint64, _ storekit.Copy) error {
	// The kit's record forgets the copy first, or the store's would pass for an old one.
	_, c := s.find(id)
	s.counters.Delete(c.Folder)
	if err := s.kit.Synced(); err != nil {
		return err
	}
	if err := s.change(func(copies map[uint64]copyRecord) bool { delete(copies, id); return true }); err != nil {
		return err
	}
	s.mu.Lock()
	g := s.groups[id]
	delete(s.groups, id)
	s.mu.Unlock()
	if g != nil {
		g.drop()
	}
	return nil
}

func (s *store) Propose(w storekit.Write) {
	s.proposing()
	if g, _ := s.find(w.Region); g == nil || !g.enqueue(w) {
		s.kit.Failed(w, storekit.ErrNotLeader)
	}
}

func (s *store) Confirm(ctx context.Context, id, term uint64, _ region.Timestamp) error {
	g, _ := s.find(id)
	if g == nil {
		return storekit.ErrNotLeader
	}
	return g.confirm(ctx, term)
}

func (s *store) Obey(ctx context.Context, step storekit.Step) error {
	g, _ := s.find(step.Region.ID)
	if g == nil {
		return client.ErrOutdated
	}
	return g.obey(ctx, step)
}
