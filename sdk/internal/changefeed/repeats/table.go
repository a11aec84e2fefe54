package repeats

import (
	"context"
	"encoding/binary"
	"slices"

	"quarry.example/quarry/internal/changefeed/tempfile"
	"quarry.example/quarry/region"
)

// A slot has a digest and a timestamp.
const slotBytes, bucketBytes = 24, 64 * slotBytes

// table is a hash table in a temporary file, which lasts until all that it has is resolved.
type table struct {
	life context.Context
	file *tempfile.File
	// buckets is a power of two, and bucket the one that was last read.
	buckets           uint64
	bucket            []byte
	highest, resolved region.Timestamp
}

func readSlot(slot []byte) (digest, region.Timestamp) {
	order := binary.LittleEndian
	return digest{order.Uint64(slot), order.Uint64(slot[8:])}, region.Timestamp(order.Uint64(slot[16:]))
}

func (t *table) indexOf(key digest) int { return int(key[0] & (t.buckets - 1)) }

// get returns 0 for a key that it does not have.
func (t *table) get(key digest) (region.Timestamp, error) {
	if t.file == nil {
		return 0, nil
	}
	if err := t.file.ReadBlock(t.indexOf(key), t.bucket); err != nil {
		return 0, err
	}
	for slot := range slices.Chunk(t.bucket, slotBytes) {
		if has, ts := readSlot(slot); has == key {
			return ts, nil
		}
	}
	return 0, nil
}

// set must follow the key's get.
func (t *table) set(key digest, ts region.Timestamp) error {
	slot := t.slotFor(key)
	for ; slot == nil; slot = t.slotFor(key) {
		if err := t.grow(); err != nil {
			return err
		}
	}
	for i, number := range [...]uint64{key[0], key[1], uint64(ts)} {
		binary.LittleEndian.PutUint64(slot[8*i:], number)
	}
	t.highest = max(t.highest, ts)
	return t.file.WriteBlock(t.indexOf(key), t.bucket)
}

// slotFor returns the key's slot in bucket, or else one that is free, or nil.
func (t *table) slotFor(key digest) (free []byte) {
	for slot := range slices.Chunk(t.bucket, slotBytes) {
		if has, ts := readSlot(slot); has == key {
			return slot
		} else if ts <= t.resolved || t.indexOf(has) != t.indexOf(key) {
			free = slot
		}
	}
	return free
}

// grow appends a copy of the file to it. Each key is then in two buckets, and its slot in the wrong one is free.
func (t *table) grow() (err error) {
	if t.file == nil {
		t.file, err = tempfile.New(t.life, "quarry-repeats-", bucketBytes)
		t.buckets, t.bucket = 1, make([]byte, bucketBytes)
		return err
	}
	t.buckets *= 2
	return t.file.Double()
}

func (t *table) resolve(through region.Timestamp) {
	if t.resolved = through; t.file != nil && through >= t.highest {
		t.file.Discard()
		*t = table{life: t.life}
	}
}
