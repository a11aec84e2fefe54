// Package disk is one store host's durable state, in Pebble: the regions that differ from the
// initial map, the handovers it has taken, and the versions of every key written.
//
// Versions are immutable, so copies of them can be saved in any order and any number
// of times. The caller commits one Batch at a time, and must not use the Disk after a failed
// commit. Reads may run at any time.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/server/internal/sim/simpb"
)

const (
	format = 1
	// memtableBytes is large so that a host at full load flushes only every few seconds: it shares
	// its disk with the replicas whose syncs are being measured.
	memtableBytes = 32 << 20
)

// The first byte of a database key says what it holds.
const (
	hostPrefix     = 'h'
	receiptsPrefix = 'a'
	regionPrefix   = 'r'
	versionPrefix  = 'v'
)

// Disk is an open data folder.
type Disk struct {
	db *pebble.DB
	// committing keeps reads from starting during a commit. Pebble shows a batch before it has
	// synced it, and a feed must never carry a change that a crash could take back.
	committing sync.RWMutex
}

// Open opens or creates the folder of the host with this identity, and returns the record of the
// incarnation that now begins.
func Open(dir, identity string, logger *slog.Logger) (*Disk, *simpb.SimHostRecord, error) {
	db, err := pebble.Open(dir, &pebble.Options{
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		MemTableSize:          memtableBytes,
		L0StopWritesThreshold: 100,
		Logger:                pebbleLogger{logger},
	})
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", dir, err)
	}
	d := &Disk{db: db}
	host, err := d.beginIncarnation(identity)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", dir, err), db.Close())
	}
	return d, host, nil
}

func (d *Disk) beginIncarnation(identity string) (*simpb.SimHostRecord, error) {
	host := &simpb.SimHostRecord{Format: format, Identity: identity}
	err := records(d, hostPrefix, func(_ uint64, saved *simpb.SimHostRecord) {
		host = saved
		host.Incarnation++
	})
	switch {
	case err != nil:
		return nil, err
	case host.GetFormat() != format:
		return nil, fmt.Errorf("the folder has format %d, and this version reads only format %d", host.GetFormat(), format)
	case host.GetIdentity() != identity:
		return nil, fmt.Errorf("the folder belongs to %s, not to %s", host.GetIdentity(), identity)
	}
	return host, d.NewBatch().Commit(host)
}

// Close releases the folder. Every read must have ended.
func (d *Disk) Close() error { return d.db.Close() }

// Regions visits the saved region records.
func (d *Disk) Regions(visit func(id uint64, record *simpb.SimRegionRecord)) error {
	return records(d, regionPrefix, visit)
}

// Receipts visits the saved receipts.
func (d *Disk) Receipts(visit func(fromHost uint64, receipts *simpb.SimReceipts)) error {
	return records(d, receiptsPrefix, visit)
}

func records[T any, P interface {
	*T
	proto.Message
}](d *Disk, prefix byte, visit func(uint64, P),
) error {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: recordKey(prefix, 0), UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		record := P(new(T))
		if err := proto.Unmarshal(it.Value(), record); err != nil {
			return errors.Join(fmt.Errorf("record %x is damaged: %w", it.Key(), err), it.Close())
		}
		visit(binary.BigEndian.Uint64(it.Key()[1:]), record)
	}
	return it.Close()
}

func recordKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, id)
}

// pebbleLogger demotes Pebble's informational messages to debug level.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Fatalf(format string, args ...any) {
	pebble.DefaultLogger.Fatalf(format, args...)
}
