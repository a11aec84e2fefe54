package main

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Folders of v0.8.0 and before have no baton. A store that has no such folders needs none of this file.

// saveCount is a key that each save sets, and whose value has a count of them.
type saveCount struct {
	key  []byte
	read func(value []byte) uint64
}

// checkOldLogs fails unless the logs have every save between the last that was flushed and the last of all, and no
// gap in Pebble's own numbers that a flush cannot explain.
func (d *database) checkOldLogs(saves saveCount) error {
	flushed, err := pebble.Open(d.dir, &pebble.Options{FS: withoutLogs{vfs.Default}, Logger: quietLogger{pebble.DefaultLogger}, ReadOnly: true})
	if err != nil {
		return err
	}
	unassigned := nextNumber(flushed)
	from, errFrom := saves.in(flushed)
	to, errTo := saves.in(d.db)
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: d.dir})
	if err := errors.Join(errFrom, errTo, err, flushed.Close()); err != nil {
		return err
	}
	found, next, unflushed := map[uint64]bool{}, pebble.SeqNum(0), false
	for _, log := range logs {
		for _, b := range saves.logged(log) {
			if b.SeqNum != next && (unflushed || b.SeqNum > unassigned) {
				return d.lacks("*.log")
			}
			next = b.SeqNum + pebble.SeqNum(b.Count)
			for _, count := range b.saves {
				found[count], unflushed = true, unflushed || count > from
			}
		}
	}
	for count := from + 1; count <= to; count++ {
		if !found[count] {
			return d.lacks("*.log")
		}
	}
	return nil
}

// nextNumber is what a database would give its next write. All that it has flushed is lower.
func nextNumber(db *pebble.DB) pebble.SeqNum {
	defer db.NewSnapshot().Close()
	return db.Metrics().Snapshots.EarliestSeqNum
}

func (s saveCount) in(db *pebble.DB) (uint64, error) {
	value, closer, err := db.Get(s.key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return s.read(value), nil
}

type loggedBatch struct {
	batchrepr.Header
	saves []uint64
}

// logged reads as far as it can, since a log ends in what a crash or an earlier use of its file has left.
func (s saveCount) logged(log wal.LogicalLog) (batches []loggedBatch) {
	records := log.OpenForRead()
	defer records.Close()
	for {
		record, _, err := records.NextRecord()
		if err != nil {
			return batches
		}
		encoded, _ := io.ReadAll(record) // It is in memory, and has its header.
		var b loggedBatch
		b.Header, _ = batchrepr.ReadHeader(encoded)
		for writes := batchrepr.Read(encoded); ; {
			kind, key, value, more, _ := writes.Next()
			if !more {
				break
			} else if kind == pebble.InternalKeyKindSet && bytes.Equal(key, s.key) {
				b.saves = append(b.saves, s.read(value))
			}
		}
		batches = append(batches, b)
	}
}

// withoutLogs shows Pebble only what it has flushed, and lets it do so beside the database that has the folder's lock.
type withoutLogs struct{ vfs.FS }

func (w withoutLogs) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) == ".log" }), err
}

func (withoutLogs) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
