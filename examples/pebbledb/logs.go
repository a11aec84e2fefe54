package pebbledb

import (
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// checkLogs fails unless the logs go on without a gap from what has been flushed. Pebble replays whichever it finds, but numbers its writes in sequence.
func (d *DB) checkLogs() error {
	flushed, err := lastFlushed(d.dir)
	if err != nil {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: d.dir})
	if err != nil {
		return err
	}
	next := flushed + 1
	for _, log := range logs {
		for _, b := range batchesIn(log) {
			if b.SeqNum > next {
				return d.lacks("*.log")
			}
			next = max(next, b.SeqNum+pebble.SeqNum(b.Count))
		}
	}
	return nil
}

// batchesIn reads as far as it can, since a log ends in what a crash or an earlier use of its file has left.
func batchesIn(log wal.LogicalLog) (batches []batchrepr.Header) {
	records := log.OpenForRead()
	defer records.Close()
	for {
		record, _, err := records.NextRecord()
		if err != nil {
			return batches
		}
		encoded, _ := io.ReadAll(record) // It is in memory, and has its header.
		header, _ := batchrepr.ReadHeader(encoded)
		batches = append(batches, header)
	}
}
