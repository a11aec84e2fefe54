package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

var errCrashed = errors.New("the store has crashed")

// crashing makes so many writes, and no more.
type crashing struct{ left int }

func (c *crashing) promise(write func() error) error { return c.durably(write) }

func (c *crashing) durably(write func() error) error {
	if c.left--; c.left < 0 {
		return errCrashed
	}
	return write()
}

// folder is that of one copy, in a store that has no cluster.
type folder struct {
	*store
	t    *testing.T
	copy copyRecord
}

// terms has the term of each entry, or 0 if the log lacks that.
type terms []uint64

func newFolder(t *testing.T, log terms) folder {
	s := &store{settings: settings{Config: storekit.Config{ID: 1}, dir: t.TempDir(), hooks: noHooks()}, life: t.Context(), stop: func(error) {}}
	var err error
	s.kit, err = storekit.New(t.Context(), s.Config, s)
	require.NoError(t, err)
	d := folder{s, t, copyRecord{Region: region.Region{ID: 1}, Folder: "copy"}}
	require.NoError(t, s.createFiles(d.copy))
	require.NoError(t, d.with(len(log), func(f *files) (err error) {
		for i, term := range log {
			if term != 0 {
				err = errors.Join(err, f.StoreLog(&raft.Log{Index: uint64(i + 1), Term: term}))
			}
		}
		return err
	}))
	return d
}

const noCrash = 1000

func (d folder) with(writes int, use func(*files) error) error {
	f, err := d.openFiles(d.copy, false)
	require.NoError(d.t, err)
	defer f.Close()
	f.store = &crashing{writes}
	return use(f)
}

// begin is a start of the copy that crashes after some writes.
func (d folder) begin(writes int, arrived *installation) error {
	return d.with(writes, func(f *files) error { return f.prepare(arrived, new(group)) })
}

func (d folder) terms() (log terms) {
	require.NoError(d.t, d.with(0, func(f *files) error {
		last, err := f.LastIndex()
		for index := range last {
			term, termErr := f.termAt(index + 1)
			log, err = append(log, term), errors.Join(err, termErr)
		}
		return err
	}))
	return log
}

func (d folder) find(pattern string) []string {
	found, err := filepath.Glob(filepath.Join(d.folderOf(d.copy), pattern))
	require.NoError(d.t, err)
	return found
}

// third is a snapshot that ends at entry 3, of term 5.
var third = &installation{
	raft.InstallSnapshotRequest{SnapshotVersion: 1, LastLogIndex: 3, LastLogTerm: 5, Configuration: raft.EncodeConfiguration(raft.Configuration{})},
	[]byte("{}"),
}

func TestASnapshotLeavesOnlyEntriesThatAgreeWhereverACrashComes(t *testing.T) {
	for name, c := range map[string]struct{ before, after terms }{
		"an empty log":                         {nil, terms{0, 0, 5}},
		"a shorter one":                        {terms{1, 2}, terms{0, 0, 5}},
		"one that conflicts":                   {terms{1, 2, 2, 2, 2}, terms{0, 0, 5}},
		"one that conflicts in a later term":   {terms{1, 6, 6, 6}, terms{0, 0, 5}},
		"one that agrees, and has more":        {terms{1, 5, 5, 5, 6}, terms{0, 0, 5, 5, 6}},
		"one with a gap after old conflicts":   {terms{1, 2, 0, 5, 6}, terms{0, 0, 5, 5, 6}},
		"one with old conflicts after its end": {terms{0, 0, 0, 2, 2}, terms{0, 0, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			for writes, crashed := 1, true; crashed; writes++ {
				d := newFolder(t, c.before)
				crashed = errors.Is(d.begin(writes, third), errCrashed)
				require.NoError(t, d.checkFiles(d.copy))
				require.NoError(t, d.begin(noCrash, nil))
				require.Equal(t, c.after, d.terms(), "after %d writes", writes)
			}
		})
	}
}

func TestACopyThatLacksAFileIsRefusedByItsName(t *testing.T) {
	for pattern, name := range map[string]string{
		"log": "copy/log", "snapshots": "copy/snapshots", "snapshots/*": "copy/snapshots", "snapshots/*/meta.json": "meta.json", "snapshots/*/state.bin": "state.bin",
	} {
		d := newFolder(t, terms{1, 2})
		require.NoError(t, d.begin(noCrash, third))
		require.NoError(t, os.RemoveAll(d.find(pattern)[0]))
		require.ErrorContains(t, d.checkFiles(d.copy), name)
	}
	for _, size := range []int64{0, 12 << 10, leastLogBytes} {
		d := newFolder(t, terms{1})
		require.NoError(t, os.Truncate(d.find("log")[0], size))
		require.ErrorContains(t, d.checkFiles(d.copy), "copy/log is cut short")
	}
}

func TestAFileThatIsOlderThanTheKitsRecordIsRefused(t *testing.T) {
	d := newFolder(t, terms{1})
	d.copies = map[uint64]copyRecord{}
	require.NoError(t, d.change(func(copies map[uint64]copyRecord) bool { copies[1] = d.copy; return true }))
	d.newCounter(d.copy)
	path := d.find("log")[0]
	var old []byte
	require.NoError(t, d.with(1, func(f *files) (err error) {
		old, err = os.ReadFile(path)
		return errors.Join(err, f.StoreLog(&raft.Log{Index: 2, Term: 1}))
	}))
	require.NoError(t, d.SaveRecord(storekit.FolderRecord, []byte(`{"Store":1}`)))
	restart := func() error { return (&store{settings: d.settings}).loadCopies() }
	whole, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, restart()))
	checked, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(whole, checked), "the replicas may yet refuse the folder, and its log must then look no newer")

	require.NoError(t, os.WriteFile(path, old, 0o600))
	for range 3 {
		require.ErrorContains(t, restart(), "copy/log is older than the rest")
	}
	require.NoError(t, d.SaveRecord(copiesRecord, []byte("{}")))
	require.ErrorContains(t, restart(), "copies is missing, or older")
}

func TestOnlyALearnersCopyIsGivenUpIfItLacksItsLog(t *testing.T) {
	for _, learns := range []bool{true, false} {
		d := newFolder(t, nil)
		if d.copy.Region.Peers = []uint64{1, 2}; learns {
			d.copy.Region.Peers, d.copy.Region.Roles = []uint64{2}, &region.Roles{Learners: []uint64{1}}
		}
		d.copies = map[uint64]copyRecord{}
		require.NoError(t, d.change(func(copies map[uint64]copyRecord) bool { copies[1] = d.copy; return true }))
		require.NoError(t, os.RemoveAll(d.folderOf(d.copy)))
		require.Equal(t, learns, d.loadCopies() == nil)
		require.Equal(t, learns, len(d.broken) == 1)

		d.counterOf(d.copy).count.Store(9)
		require.NoError(t, d.SaveRecord(storekit.FolderRecord, []byte(`{"Store":1}`)))
		require.ErrorIs(t, d.loadCopies(), errIncomplete, "it has had a log, and the record that calls it a learner may be old")
	}
}

func TestAFoundersCopyIsGivenUpOnlyIfTheKitNeverKnewItsRegion(t *testing.T) {
	for known, opens := range map[uint64]bool{6: true, 7: false} {
		d := newFolder(t, nil)
		d.copy.Region.ID, d.copy.Region.Peers, d.copy.Founded = 7, []uint64{1}, true
		d.copies = map[uint64]copyRecord{}
		require.NoError(t, d.change(func(copies map[uint64]copyRecord) bool { copies[7] = d.copy; return true }))
		require.NoError(t, os.RemoveAll(d.folderOf(d.copy)))
		require.NoError(t, os.WriteFile(filepath.Join(d.dir, storekit.FolderRecord), fmt.Appendf(nil, `{"Store":1,"RegionID":%d,"Mark":{"Saves":7}}`, known), 0o600))
		require.Equal(t, opens, d.loadCopies() == nil)
	}
}

// These are the marks of a store of v0.8.0 that could not make its first log, and of one after its first write.
func TestAFoundersLogIsMadeAnewOnlyIfTheStoreHasSavedTooLittleForAWrite(t *testing.T) {
	for saves, opens := range map[uint64]bool{3: true, 12: false} {
		d := newFolder(t, nil)
		d.copy.Region.Peers, d.copy.Founded = []uint64{1}, true
		d.copies = map[uint64]copyRecord{}
		require.NoError(t, d.change(func(copies map[uint64]copyRecord) bool { copies[1] = d.copy; return true }))
		require.NoError(t, os.Truncate(d.find("log")[0], 8<<10))
		record := fmt.Appendf(nil, `{"Store":1,"RegionID":1,"Mark":{"Saves":%d}}`, saves)
		require.NoError(t, os.WriteFile(filepath.Join(d.dir, storekit.FolderRecord), record, 0o600))
		require.Equal(t, opens, d.loadCopies() == nil)
		require.Equal(t, opens, len(d.unmade) == 1)
	}
}

func TestALogThatACrashLeftWithoutBucketsIsEmpty(t *testing.T) {
	d := newFolder(t, nil)
	path := d.find("log")[0]
	require.NoError(t, os.Remove(path))
	db, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(db.Close(), d.checkFiles(d.copy)))
	require.Empty(t, d.terms())
}

func TestACopyWhoseLogCouldNotBeMadeStopsNoStart(t *testing.T) {
	d := newFolder(t, nil)
	require.NoError(t, os.RemoveAll(d.folderOf(d.copy)))
	d.copies = map[uint64]copyRecord{}
	require.NoError(t, d.Open(false))
	// The disk fills during the first write, and leaves whatever log that began cut short.
	d.disk = func(written bool) error {
		if !written {
			return nil
		}
		logs, _ := filepath.Glob(filepath.Join(d.dir, copiesFolder, "*", logName))
		require.Len(t, logs, 1)
		return errors.Join(errCrashed, os.Truncate(logs[0], 12<<10))
	}
	require.ErrorIs(t, d.add(d.copy), errCrashed)
	d.disk = noHooks().disk
	require.NoError(t, errors.Join(d.loadCopies(), d.Open(false)))
	require.Empty(t, d.find("../*"))
}

func TestUnfinishedSnapshotsAreDeleted(t *testing.T) {
	d := newFolder(t, nil)
	require.ErrorIs(t, d.begin(0, third), errCrashed)
	require.Len(t, d.find("snapshots/*.tmp"), 1)
	require.NoError(t, d.begin(noCrash, nil))
	require.Empty(t, d.find("snapshots/*"))
}
