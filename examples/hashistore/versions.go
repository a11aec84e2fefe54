package main

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// versions has every key's changes, in memory. A restart fills it again from the snapshots and the logs.
type versions struct {
	tree *btree.BTreeG[region.Change]
	// replacing is held to take a snapshot or discard history, since either could undo part of the other.
	replacing *sync.Mutex
}

func newVersions() versions {
	return versions{btree.NewBTreeG(func(a, b region.Change) bool {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp)) < 0
	}), new(sync.Mutex)}
}

func (v versions) add(changes []region.Change) {
	for _, c := range changes {
		v.tree.Set(c)
	}
}

// each gives every change to keys, and says whether it is its key's last as of at. It reads a copy, and so holds no lock.
func (v versions) each(keys region.Range, at region.Timestamp, visit func(c region.Change, standing bool) error) error {
	it := v.tree.Copy().Iter()
	defer it.Release()
	for more := it.Seek(region.Change{Key: keys.Start}); more && keys.Contains(it.Item().Key); {
		c := it.Item()
		more = it.Next()
		replaced := more && bytes.Equal(it.Item().Key, c.Key) && it.Item().Timestamp <= at
		if err := visit(c, c.Timestamp <= at && !replaced); err != nil {
			return err
		}
	}
	return nil
}

func (v versions) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return v.each(keys, 0, func(c region.Change, _ bool) error {
		if c.Timestamp <= after || c.Timestamp > through {
			return nil
		}
		return yield(c)
	})
}

func (v versions) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return v.each(keys, at, func(c region.Change, standing bool) error {
		if !standing || c.Deleted {
			return nil
		}
		return yield(c)
	})
}

func (v versions) Discard(point region.Timestamp) error {
	v.replacing.Lock()
	defer v.replacing.Unlock()
	return v.each(region.Range{}, point, func(c region.Change, standing bool) error {
		if c.Timestamp <= point && (!standing || c.Deleted) {
			v.tree.Delete(c)
		}
		return nil
	})
}

func (v versions) all(keys region.Range) (changes []region.Change) {
	_ = v.each(keys, 0, func(c region.Change, _ bool) error {
		changes = append(changes, c)
		return nil
	})
	return changes
}

func (v versions) replace(keys region.Range, changes []region.Change) {
	v.replacing.Lock()
	defer v.replacing.Unlock()
	for _, c := range v.all(keys) {
		v.tree.Delete(c)
	}
	v.add(changes)
}
