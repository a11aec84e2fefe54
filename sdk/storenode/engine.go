package storenode

import (
	"encoding/json"
	"fmt"

	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Engine is a node's durable data: its users' keys, and the Node's own records. One process at a time may have it open.
// Its methods are called from several goroutines. An error from Save or Discard stops the node, which recovers from its disk.
type Engine interface {
	// Storage yields what is left. The Node knows which history is gone, so the engine need not.
	storefeed.Storage
	// Save makes a batch durable, all or none, and returns how many batches the folder has had up to and including it.
	// The count is saved with the batch, and follows the order of commits: a crash, or a copy of the folder, that has the
	// count n has exactly the first n batches. So an engine must not open a folder that lacks a file with some of those,
	// as Pebble does by itself if a log is missing. It should change no file before the first Save, so that a folder which is refused can be mended.
	Save(Batch) (saves uint64, err error)
	// Saves returns that count.
	Saves() (uint64, error)
	// Records yields those whose names start with prefix, in the order of their names. It stops at yield's first error.
	Records(prefix string, yield func(value []byte) error) error
	// Discard may drop the history up to point, except each key's value as of then. It is not counted.
	Discard(point region.Timestamp) error
	// Measure returns the size of some keys, and a key near the middle of their bytes, or nil if there is just one.
	Measure(keys region.Range) (bytes, count uint64, middle []byte, err error)
}

// Batch is one save.
type Batch struct {
	// Clear has keys to delete with all their history, before Changes are added.
	Clear   []region.Range
	Changes []region.Change
	// Records are set by name, which may have any bytes. A nil value deletes one.
	Records map[string][]byte
}

// Earlier is a folder from before stores kept claims. See Config.Earlier.
type Earlier = holdings.Earlier

// EarlierRegion is a region that such a folder led, or had released.
type EarlierRegion = holdings.EarlierRegion

// Horizon says that the history of some keys is whole only from Since on.
type Horizon = holdings.Horizon

// The names of records, whose values are JSON. A format that this release could misread must have another folderRecord.
const (
	folderRecord  = "folder6"
	boundRecord   = "bound"
	rollRecord    = "roll"
	claimPrefix   = "claim/"
	receiptPrefix = "receipt/"
)

func receiptRecord(move uint64) string { return fmt.Sprintf("%s%016x", receiptPrefix, move) }

func encode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func load[T any](engine Engine, prefix string) (values []T, err error) {
	err = engine.Records(prefix, func(encoded []byte) error {
		values = append(values, *new(T))
		return json.Unmarshal(encoded, &values[len(values)-1])
	})
	return values, err
}

// batchOf returns what makes a folder that has old into one that has an edit. It is empty if they are the same.
func batchOf(old *holdings.Ledger, edit *holdings.Edit) Batch {
	records := map[string][]byte{}
	if folder := encode(edit.Next.Folder); string(folder) != string(encode(old.Folder)) {
		records[folderRecord] = folder
	}
	gone, added := difference(old.Claims, edit.Next.Claims)
	for _, c := range gone {
		records[claimPrefix+string(c.Range.Start)] = nil
	}
	for _, c := range added {
		records[claimPrefix+string(c.Range.Start)] = encode(c)
	}
	for _, move := range edit.Receipts {
		records[receiptRecord(move)] = encode(true)
	}
	return Batch{Clear: edit.Clear, Records: records}
}

// difference returns what only old has, and what only next has, each in its order.
func difference[T comparable](old, next []T) (gone, added []T) {
	for len(old) > 0 && len(next) > 0 && old[0] == next[0] {
		old, next = old[1:], next[1:]
	}
	for len(old) > 0 && len(next) > 0 && old[len(old)-1] == next[len(next)-1] {
		old, next = old[:len(old)-1], next[:len(next)-1]
	}
	return without(old, next), without(next, old)
}

func without[T comparable](all, some []T) (rest []T) {
	drop := make(map[T]bool, len(some))
	for _, item := range some {
		drop[item] = true
	}
	for _, item := range all {
		if !drop[item] {
			rest = append(rest, item)
		}
	}
	return rest
}
