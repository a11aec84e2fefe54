package disk

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// Batch is a set of updates that reach the disk together or not at all. It copies what it is given,
// and keeps any error for Commit.
type Batch struct {
	disk    *Disk
	batch   *pebble.Batch
	scratch []byte
	err     error
}

// NewBatch returns an empty batch.
func (d *Disk) NewBatch() *Batch { return &Batch{disk: d, batch: d.db.NewBatch()} }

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

// AddVersion saves one version of a key.
func (b *Batch) AddVersion(change *region.Change) {
	b.scratch = appendVersionKey(b.scratch[:0], change.Key, change.Timestamp)
	keyLen := len(b.scratch)
	if !change.Deleted {
		b.scratch = append(append(b.scratch, putMark), change.Value...)
	}
	b.err = cmp.Or(b.err, b.batch.Set(b.scratch[:keyLen], b.scratch[keyLen:], nil))
}

// Commit saves the batch and the host's record with one sync. The batch cannot be used again.
func (b *Batch) Commit(host *simpb.SimHostRecord) error {
	b.setRecord(hostPrefix, 0, host)
	if b.err == nil {
		b.disk.committing.Lock()
		defer b.disk.committing.Unlock()
		b.err = b.batch.Commit(pebble.Sync)
	}
	return errors.Join(b.err, b.batch.Close())
}
