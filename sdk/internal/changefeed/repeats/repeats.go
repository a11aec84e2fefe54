// Package repeats tells a feed's repeated changes from new ones, in bounded memory.
//
// That takes the last timestamp of every key that has changed since the resolved timestamp, which may stand still for hours.
// Keys are known by a hash of 128 bits, and those that do not fit in memory go to a temporary file.
package repeats

import (
	"context"
	"hash/maphash"
	"maps"

	"quarry.example/quarry/region"
)

// MemoryKeys is how many keys take about 32 MiB.
const MemoryKeys = 800_000

type digest [2]uint64

// Filter is used by one goroutine at a time.
type Filter struct {
	seeds [2]maphash.Seed
	// A key that is in newest may be in overflow too, with an older timestamp.
	newest   map[digest]region.Timestamp
	limit    int
	overflow table
}

// New returns a Filter that keeps up to limit keys in memory, and no file once ctx has ended.
func New(ctx context.Context, limit int) *Filter {
	return &Filter{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, newest: map[digest]region.Timestamp{}, limit: limit, overflow: table{life: ctx}}
}

// Drop takes the repeats out of a batch of the feed, in place. After an error the Filter is of no more use.
func (f *Filter) Drop(changes []region.Change, resolved region.Timestamp) ([]region.Change, error) {
	kept := changes[:0]
	for _, c := range changes {
		if isNew, err := f.raise(digest{maphash.Bytes(f.seeds[0], c.Key), maphash.Bytes(f.seeds[1], c.Key)}, c.Timestamp); err != nil {
			return nil, err
		} else if isNew {
			kept = append(kept, c)
		}
	}
	if resolved != 0 {
		maps.DeleteFunc(f.newest, func(_ digest, ts region.Timestamp) bool { return ts <= resolved })
		f.overflow.resolve(resolved)
	}
	return kept, nil
}

func (f *Filter) raise(key digest, to region.Timestamp) (isNew bool, err error) {
	last, known := f.newest[key]
	if !known {
		if last, err = f.overflow.get(key); err != nil {
			return false, err
		}
	}
	switch {
	case to <= last:
		return false, nil
	case known || len(f.newest) < f.limit:
		f.newest[key] = to
		return true, nil
	default:
		return true, f.overflow.set(key, to)
	}
}
