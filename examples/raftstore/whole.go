package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// baton shows whether a folder has every batch up to its last. Pebble replays whichever logs it finds, and the newest has the newest mark.
// So each batch sets a key with its number, and deletes that of the batch before, unless that was the first. A gap leaves other keys than those two.
type baton uint64

func (n baton) key() []byte { return binary.BigEndian.AppendUint64([]byte{batonPrefix}, uint64(n)) }

// pass is for each batch, in the order of their commits.
func (n *baton) pass(b *pebble.Batch) (err error) {
	if *n > 1 {
		err = b.SingleDelete(n.key(), nil)
	}
	*n++
	return errors.Join(err, b.Set(n.key(), nil, nil))
}

// findBaton fails if the folder lacks a file. It only reads, so that the file can still be put back.
func findBaton(dir string) (baton, error) {
	files, _ := os.ReadDir(dir)
	if !slices.ContainsFunc(files, func(f os.DirEntry) bool { return filepath.Ext(f.Name()) == ".log" || filepath.Ext(f.Name()) == ".sst" }) {
		return 0, nil
	}
	db, err := pebble.Open(dir, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}, ReadOnly: true})
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return 0, incomplete(filepath.Join(dir, "marker.manifest.*"))
	} else if err != nil {
		return 0, err
	}
	defer db.Close()
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{batonPrefix}, UpperBound: []byte{batonPrefix + 1}})
	if err != nil {
		return 0, err
	}
	var found []baton
	for it.First(); it.Valid(); it.Next() {
		found = append(found, baton(binary.BigEndian.Uint64(it.Key()[1:])))
	}
	if err := it.Close(); err != nil || len(found) == 0 {
		return 0, err
	} else if found[0] != 1 || len(found) > 2 {
		return 0, incomplete(filepath.Join(dir, "*.log"))
	}
	return found[len(found)-1], nil
}

func incomplete(pattern string) error {
	return fmt.Errorf("the data folder is not whole: it lacks a file %s: put that back, or if it is lost, give up the store "+
		"(see `quarry store remove --help`), and start an empty folder under a new ID", pattern)
}
