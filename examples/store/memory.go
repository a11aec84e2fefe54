package main

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// memory is a storefeed.Storage that keeps every change for ever.
type memory struct {
	// since is when the process started, if an earlier one had the store. What came before is gone.
	since region.Timestamp

	mu      sync.Mutex
	changes []region.Change // in commit order
}

func (m *memory) add(change region.Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changes = append(m.changes, change)
}

// between returns a copy, in key order, so that no lock is held while a slow reader takes it.
func (m *memory) between(keys region.Range, after, through region.Timestamp) []region.Change {
	m.mu.Lock()
	defer m.mu.Unlock()
	changes := slices.DeleteFunc(slices.Clone(m.changes), func(c region.Change) bool {
		return !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through
	})
	slices.SortStableFunc(changes, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
	return changes
}

func (m *memory) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if after < m.since {
		return storefeed.ErrExpired
	}
	for _, change := range m.between(keys, after, through) {
		if err := yield(change); err != nil {
			return err
		}
	}
	return nil
}

func (m *memory) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	if at < m.since {
		return storefeed.ErrExpired
	}
	changes := m.between(keys, 0, at)
	for i, change := range changes {
		if overwritten := i+1 < len(changes) && bytes.Equal(changes[i+1].Key, change.Key); overwritten || change.Deleted {
			continue
		}
		if err := yield(change); err != nil {
			return err
		}
	}
	return nil
}

func (m *memory) size() (keys, total uint64) {
	_ = m.Contents(region.Range{}, math.MaxUint64, func(change region.Change) error {
		keys, total = keys+1, total+uint64(len(change.Key)+len(change.Value))
		return nil
	})
	return keys, total
}
