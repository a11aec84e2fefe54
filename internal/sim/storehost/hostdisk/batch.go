package hostdisk

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// Batch is a set of updates that reach the disk together or not at all. It copies what it is given,
// and keeps any error for Commit.
type Batch struct {
	disk  *Disk
	batch *pebble.Batch
	// block is its versions.
	block []byte
	err   error
}

// NewBatch returns an empty batch.
func (d *Disk) NewBatch() *Batch {
	b := &Batch{disk: d, batch: d.db.NewBatch()}
	if spare := d.spare.Swap(nil); spare != nil {
		b.block = *spare
	}
	return b
}

// SetRegion replaces a region's record.
func (b *Batch) SetRegion(id uint64, record *simpb.SimRegionRecord) {
	b.setRecord(regionPrefix, id, record)
}

// DeleteRegion removes a region's record.
func (b *Batch) DeleteRegion(id uint64) {
	b.err = cmp.Or(b.err, b.batch.Delete(recordKey(regionPrefix, id), nil))
}

// SetReceipts replaces the receipts for one host's handovers.
func (b *Batch) SetReceipts(fromHost uint64, receipts *simpb.SimReceipts) {
	b.setRecord(receiptsPrefix, fromHost, receipts)
}

func (b *Batch) setRecord(prefix byte, id uint64, record proto.Message) {
	value, err := proto.Marshal(record)
	b.err = cmp.Or(b.err, err, b.batch.Set(recordKey(prefix, id), value, nil))
}

// AddVersion saves one version of a key, which lies in that slot.
func (b *Batch) AddVersion(change *region.Change, slot int) {
	b.block = appendVersion(b.block, change, slot)
}

// AddPacked saves versions that Disk.Packed has given, and tells added of each.
func (b *Batch) AddPacked(packed []byte, added func(slot int, ts region.Timestamp)) error {
	for rest := packed; len(rest) > 0; {
		if len(rest) < headerBytes || len(rest) < firstLength(rest) {
			return errors.New("a packed version is cut short")
		}
		v := firstVersion(rest)
		added(int(v.slot()), v.timestamp())
		rest = rest[len(v):]
	}
	b.block = append(b.block, packed...)
	return nil
}

// Commit saves the batch and the host's record with one sync, and only then shows its versions to
// reads: a feed must never carry a change that a crash could take back. The batch cannot be used again.
func (b *Batch) Commit(host *simpb.SimHostRecord) error {
	d := b.disk
	b.setRecord(hostPrefix, 0, host)
	if len(b.block) > 0 {
		d.lastBlock++
		b.err = cmp.Or(b.err, b.batch.Set(recordKey(blockPrefix, d.lastBlock), b.block, nil))
	}
	before := d.untilFlush
	d.untilFlush -= b.batch.Len()
	if b.err = cmp.Or(b.err, context.Cause(d.life)); b.err == nil {
		b.err = b.batch.Commit(pebble.Sync)
	}
	if b.err == nil && before > 0 && d.untilFlush <= 0 {
		_, b.err = d.db.AsyncFlush()
	}
	if b.err == nil && len(b.block) > 0 {
		d.show(d.lastBlock, bytes.Clone(b.block))
	}
	if cap(b.block) <= youngBytes {
		d.spare.Store(new(b.block[:0]))
	}
	return errors.Join(b.err, b.batch.Close())
}
