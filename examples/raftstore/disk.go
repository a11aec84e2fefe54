package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// The first byte of a Pebble key says what it holds.
const (
	folderPrefix  = 'f'
	groupPrefix   = 'g' // a region's ID
	logPrefix     = 'l' // a region's ID and an index
	rollPrefix    = 'r'
	versionPrefix = 'v' // the user's key, escaped, and a timestamp
)

func groupKey(id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{groupPrefix}, id) }

func logKey(id, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{logPrefix}, id), index)
}

// get sees the turn's own writes, and returns nil if there is no such key.
func (s *store) get(key []byte) []byte {
	value, closer, err := s.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	check(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func (s *store) load(key []byte, record any) {
	if value := s.get(key); value != nil {
		check(json.Unmarshal(value, record))
	}
}

func (s *store) put(key []byte, record any) { check(s.batch.Set(key, must(json.Marshal(record)), nil)) }

func (s *store) loadGroups() error {
	it, err := s.data.db.NewIter(&pebble.IterOptions{LowerBound: []byte{groupPrefix}, UpperBound: []byte{groupPrefix + 1}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		if g := s.group(binary.BigEndian.Uint64(it.Key()[1:])); g.holdsKeys() {
			s.list(g)
		}
	}
	return it.Close()
}

// check is for errors that mean a damaged disk or a bug. A store may crash at any point, so that is the safe answer.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
