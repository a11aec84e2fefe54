package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/bbolt"

	"quarry.example/quarry/storekit"
)

// The kit's mark shows only that its own record is the newest. A copy of a running store's folder may have that, and an earlier
// state of a log. So the record also says how many transactions each log has had, which bbolt counts.

// counts is what the store adds to the kit's record. It goes by the copies' folders.
type counts struct{ Logs map[string]uint64 }

// counter follows one log.
type counter struct {
	// writing keeps the count in the order of the transactions.
	writing sync.Mutex
	count   atomic.Uint64
}

func (c *counter) transact(write func() error) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	err := write()
	if err == nil {
		c.count.Add(1)
	}
	return err
}

// countOf also returns how long the file was after that transaction, at least.
func countOf(path string) (count uint64, bytes int64, _ error) {
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return 0, 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bbolt.Tx) error { count, bytes = uint64(tx.ID()), tx.Size(); return nil })
	return count, bytes, err
}

// withCounts joins two JSON objects. The kit passes over a field that it does not know.
func (s *store) withCounts(record []byte) []byte {
	now := counts{map[string]uint64{}}
	s.counters.Range(func(folder, c any) bool {
		now.Logs[folder.(string)] = c.(*counter).count.Load()
		return true
	})
	encoded, _ := json.Marshal(now) // It is plain data.
	return slices.Concat(record[:len(record)-1], []byte(","), encoded[1:])
}

// loadCounts fails if the kit's record knows of a copy that the store's does not.
func (s *store) loadCounts() error {
	var saved counts
	record, err := s.Record(storekit.FolderRecord)
	if err == nil && record != nil {
		err = json.Unmarshal(record, &saved)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", storekit.FolderRecord, err)
	}
	for _, c := range s.copies {
		s.newCounter(c).count.Store(saved.Logs[c.Folder])
		delete(saved.Logs, c.Folder)
	}
	if len(saved.Logs) > 0 {
		return s.incomplete(fmt.Errorf("its file %s is missing, or older than the rest", copiesRecord))
	}
	return nil
}

func (s *store) newCounter(of copyRecord) *counter {
	c := new(counter)
	s.counters.Store(of.Folder, c)
	return c
}

// counterOf returns one that is saved nowhere if the copy is being dropped.
func (s *store) counterOf(of copyRecord) *counter {
	if c, found := s.counters.Load(of.Folder); found {
		return c.(*counter)
	}
	return new(counter)
}
