// Package hostdisk is one store host's durable state: the regions that differ from the
// initial map, the handovers it has taken, and the versions of every key written.
//
// All but the versions is in Pebble. A batch's versions go there too, but as one block, which makes them durable
// with the rest and costs no search. Once there are enough they are sorted into a file, called a run, and the blocks
// are deleted. Each run covers a stretch of time, so a read of recent history opens few.
//
// Versions are immutable, so copies of them can be saved in any order and any number
// of times. The caller commits one Batch at a time, and must not use the Disk after a failed
// commit. Reads may run at any time.
package hostdisk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/simpb"
)

const (
	format = 2
	// memtableBytes is large so that a host at full load flushes only every few seconds: it shares
	// its disk with the replicas whose syncs are being measured.
	memtableBytes = 32 << 20
	// latestFirstFlush is in bytes of batches, and comes while the memtables are still small.
	latestFirstFlush = memtableBytes / 8
)

// The first byte of a database key says what it holds.
const (
	blockPrefix    = 'b'
	hostPrefix     = 'h'
	receiptsPrefix = 'a'
	regionPrefix   = 'r'
	versionPrefix  = 'v'
)

// Disk is an open data folder.
type Disk struct {
	db     *pebble.DB
	dir    string
	slotOf func(key []byte) int
	// life ends with the first failure of background, which seals young lists.
	life       context.Context
	background *errgroup.Group
	// lastBlock is the number of the last block committed, and spare the memory that it was gathered in.
	lastBlock uint64
	spare     atomic.Pointer[[]byte]
	// untilFlush is how many more bytes are committed before the first flush, which is drawn at random. All hosts fill their memtables
	// at the same rate, and their new logs and flushes together would take the cores and the disk from the replicas.
	untilFlush int
	// sealing is held to make runs of young lists, and merging to replace runs.
	sealing, merging sync.Mutex

	mu sync.RWMutex
	// young ends with the open list.
	young []*young
	runs  []*run
}

// Open opens or creates the folder of the host with this identity, and returns the record of the
// incarnation that now begins. slotOf gives each key a number for good, which is never lower for a later key.
func Open(dir, identity string, slotOf func(key []byte) int, logger *slog.Logger) (*Disk, *simpb.SimHostRecord, error) {
	db, err := pebble.Open(dir, &pebble.Options{
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		MemTableSize:          memtableBytes,
		L0StopWritesThreshold: 100,
		Logger:                pebbleLogger{logger},
		// A new log comes with a new memtable. See journal/simulator/simulator-stalls.md.
		EventListener: &pebble.EventListener{
			WALCreated:      func(pebble.WALCreateInfo) { alarm.ExpectLongJob() },
			FlushBegin:      func(pebble.FlushInfo) { alarm.ExpectLongJob() },
			CompactionBegin: func(pebble.CompactionInfo) { alarm.ExpectLongJob() },
		},
	})
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", dir, err)
	}
	d := &Disk{db: db, dir: dir, slotOf: slotOf, young: []*young{newYoung()}, untilFlush: 1 + rand.N(latestFirstFlush)}
	d.background, d.life = errgroup.WithContext(context.Background())
	d.background.SetLimit(maxSealing)
	host, err := d.beginIncarnation(identity)
	if err == nil {
		d.runs, err = openRuns(dir)
	}
	if err == nil {
		err = d.values(blockPrefix, func(number uint64, block []byte) error {
			d.young[0].add(number, bytes.Clone(block))
			d.lastBlock = number
			return nil
		})
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", dir, err), d.Close())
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
	case host.GetFormat() > format:
		return nil, fmt.Errorf("the folder has format %d, and this version reads only those up to %d", host.GetFormat(), format)
	case host.GetIdentity() != identity:
		return nil, fmt.Errorf("the folder belongs to %s, not to %s", host.GetIdentity(), identity)
	}
	batch := d.NewBatch()
	if host.GetFormat() < format {
		host.Format, batch.err = format, d.migrate(batch)
	}
	return host, batch.Commit(host)
}

// Close releases the folder. Every read must have ended.
func (d *Disk) Close() error {
	err := d.background.Wait()
	for _, r := range d.runs {
		r.release()
	}
	return errors.Join(err, d.db.Close())
}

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
	return d.values(prefix, func(id uint64, value []byte) error {
		record := P(new(T))
		err := proto.Unmarshal(value, record)
		if err == nil {
			visit(id, record)
		}
		return err
	})
}

func (d *Disk) values(prefix byte, decode func(id uint64, value []byte) error) error {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: recordKey(prefix, 0), UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		if err := decode(binary.BigEndian.Uint64(it.Key()[1:]), it.Value()); err != nil {
			return errors.Join(fmt.Errorf("record %x is damaged: %w", it.Key(), err), it.Close())
		}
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
